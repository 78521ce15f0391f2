package jsonstring

import (
	"bytes"
	"slices"
	unicodeutf8 "unicode/utf8"

	"github.com/segmentio/asm/ascii"
	"github.com/segmentio/asm/utf8"
)

// A chunk stays in the first-level cache between passes.
const chunkBytes = 8 << 10

// IsUTF8 is utf8.Valid with vector instructions.
func IsUTF8(text []byte) bool { return utf8.Valid(text) }

// NeedsEscapes reports whether text has a control character, a quote or a backslash.
func NeedsEscapes(text []byte) bool {
	for chunk := range slices.Chunk(text, chunkBytes) {
		if bytes.IndexByte(chunk, '"') >= 0 || bytes.IndexByte(chunk, '\\') >= 0 || (!ascii.ValidPrint(chunk) && hasControl(chunk)) {
			return true
		}
	}
	return false
}

// IsPlainText is IsUTF8 and not NeedsEscapes, in one pass over memory.
func IsPlainText(text []byte) bool {
	for len(text) > 0 {
		end := min(chunkBytes, len(text))
		for end < len(text) && !unicodeutf8.RuneStart(text[end]) {
			end++
		}
		if NeedsEscapes(text[:end]) || !IsUTF8(text[:end]) {
			return false
		}
		text = text[end:]
	}
	return true
}

func hasControl(text []byte) bool {
	var marks uint64
	for ; len(text) >= blockBytes; text = text[blockBytes:] {
		marks |= markControls(loadWord(text)) | markControls(loadWord(text[8:])) | markControls(loadWord(text[16:])) | markControls(loadWord(text[24:]))
	}
	return marks&highBits != 0 || slices.ContainsFunc(text, func(character byte) bool { return character < ' ' })
}

// markControls sets the high bit of some byte if any byte of word is a control character.
func markControls(word uint64) uint64 { return (word - ones*' ') &^ word }

// IsText reports whether value is UTF-8 without control characters other than tab, line feed and carriage return.
func IsText(value []byte) bool {
	for chunk := range slices.Chunk(value, chunkBytes) {
		if hasControl(chunk) && hasBinaryControl(chunk) {
			return false
		}
	}
	return IsUTF8(value)
}

var binaryControls = func() (table [256]uint8) {
	for character := range ' ' {
		table[character] = 1
	}
	table['\t'], table['\n'], table['\r'] = 0, 0, 0
	return table
}()

func hasBinaryControl(text []byte) bool {
	var found uint8
	for _, character := range text {
		found |= binaryControls[character]
	}
	return found != 0
}
