// Package display formats results for a terminal. Nothing that it writes lets stored text act as a control sequence.
package display

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/term"
)

// IsTerminal reports whether stream, a reader or a writer, is a terminal.
func IsTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// Quote returns text itself if it prints unambiguously on one line, and a Go string literal otherwise.
func Quote(text string) string {
	isPlain := utf8.ValidString(text) && !strings.HasPrefix(text, `"`) && strings.TrimSpace(text) == text &&
		!strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) })
	if isPlain {
		return text
	}
	return strconv.Quote(text)
}

// Escape replaces invalid UTF-8 and unprintable characters, except newline and tab, with Go escapes.
func Escape(text string) string {
	var escaped strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if character == '\n' || character == '\t' || strconv.IsGraphic(character) && (character != utf8.RuneError || size > 1) {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// WriteValue writes value unchanged, or, to a terminal, escaped and with a final newline.
func WriteValue(output io.Writer, value []byte) error {
	if IsTerminal(output) && len(value) > 0 {
		value = []byte(strings.TrimSuffix(Escape(string(value)), "\n") + "\n")
	}
	_, err := output.Write(value)
	return err
}

// EncodeJSON returns value as JSON with a final newline, on one line if indent is empty. Unlike encoding/json, it
// escapes every unprintable character, such as the C1 controls and the bidirectional overrides.
func EncodeJSON(value any, indent string) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", indent)
	if err := encoder.Encode(value); err != nil {
		return nil, err
	}
	return EscapeJSON(buffer.Bytes()), nil
}

// EscapeJSON returns valid JSON with its unprintable characters escaped.
func EscapeJSON(encoded []byte) []byte {
	var escaped []byte
	for rest := encoded; ; {
		index := bytes.IndexFunc(rest, func(character rune) bool { return character > '~' && !strconv.IsGraphic(character) })
		if index < 0 && escaped == nil {
			return rest
		}
		if index < 0 {
			return append(escaped, rest...)
		}
		character, size := utf8.DecodeRune(rest[index:])
		escaped, rest = append(escaped, rest[:index]...), rest[index+size:]
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
}

// WriteJSON writes value as indented JSON.
func WriteJSON(output io.Writer, value any) error {
	encoded, err := EncodeJSON(value, "  ")
	if err == nil {
		_, err = output.Write(encoded)
	}
	return err
}
