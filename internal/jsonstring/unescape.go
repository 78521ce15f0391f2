package jsonstring

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"unicode/utf16"
	"unicode/utf8"
)

var backslashes = [256]uint8{'\\': 1}

// FindEnd returns the index of the quote that ends the string whose content starts text, or -1.
func FindEnd(text []byte) int {
	for offset := 0; ; {
		quoteIndex := bytes.IndexByte(text[offset:], '"')
		if quoteIndex < 0 {
			return -1
		}
		offset += quoteIndex
		if backslashCount := offset - len(bytes.TrimRight(text[:offset], `\`)); backslashCount%2 == 0 {
			return offset
		}
		offset = skipEscapedQuotes(text, offset+1)
	}
}

// skipEscapedQuotes advances offset, which is at least 2, by up to a block, over words in which each quote follows
// exactly one backslash. After one escaped quote more are likely, and a search for each costs more than this loop.
func skipEscapedQuotes(text []byte, offset int) int {
	window := text[offset-2 : min(offset+blockBytes, len(text))]
	for ; len(window) >= 2+wordBytes; window, offset = window[wordBytes:], offset+wordBytes {
		// A byte of isUnescaped has its high bit set if the two bytes before it are not another byte and a backslash.
		isUnescaped := markOthers(window[1:], '\\') | ^markOthers(window, '\\')
		if isUnescaped&^markOthers(window[2:], '"')&highBits != 0 {
			break
		}
	}
	return offset
}

// markOthers sets the high bit of each of the first 8 bytes of text that differs from character.
func markOthers(text []byte, character uint64) uint64 {
	difference := binary.LittleEndian.Uint64(text) ^ ones*character
	return (difference&^highBits + ^uint64(highBits)) | difference
}

// notDecoded marks the entries of unescapes that are no single byte.
const notDecoded = 0

// unescapes has what each byte stands for: by itself, and from index 256 on after a backslash.
var unescapes = func() (table [512]byte) {
	for character := int(' '); character < 256; character++ {
		table[character] = byte(character)
	}
	for index, letter := range []byte(escapeLetters) {
		table[256+int(letter)] = escapedBytes[index]
	}
	table['"'], table[256+'/'] = notDecoded, '/'
	return table
}()

// AppendUnescaped appends what content stands for, which is never longer. isValid is false if content is not that of a
// JSON string, or has an unpaired surrogate. It does not check that content is UTF-8.
func AppendUnescaped(destination, content []byte) (result []byte, isValid bool) {
	if !NeedsEscapes(content) {
		return append(destination, content...), true
	}
	destination = slices.Grow(destination, len(content))
	for {
		length, rest, isEscaped := unescapeBytes(destination[len(destination):cap(destination)], content)
		destination = destination[:len(destination)+length]
		if len(rest) == 0 || !isEscaped {
			return destination, len(rest) == 0 && !isEscaped
		}
		character, sizeBytes := decodeRune(rest)
		if sizeBytes == 0 {
			return destination, false
		}
		destination, content = utf8.AppendRune(destination, character), rest[sizeBytes:]
	}
}

// unescapeBytes stops at the first byte that unescapes does not decode, and reports whether a backslash precedes it.
func unescapeBytes(output, content []byte) (length int, rest []byte, isEscaped bool) {
	var state uint8
	for index, character := range content {
		decoded := unescapes[uint(state&1)<<8|uint(character)]
		if decoded == notDecoded {
			return length, content[index:], state == 1
		}
		output[length] = decoded
		state = backslashes[character] &^ state
		length += int(state ^ 1)
	}
	return length, nil, state == 1
}

// decodeRune decodes uXXXX or a surrogate pair at the start of text. It returns a size of 0 for anything else.
func decodeRune(text []byte) (character rune, sizeBytes int) {
	const unitBytes = len("u0000")
	first := decodeUnit(text)
	switch {
	case first < 0:
		return 0, 0
	case !utf16.IsSurrogate(first):
		return first, unitBytes
	}
	second, hasBackslash := bytes.CutPrefix(text[unitBytes:], []byte(`\`))
	character = utf16.DecodeRune(first, decodeUnit(second))
	if !hasBackslash || character == utf8.RuneError {
		return 0, 0
	}
	return character, 2*unitBytes + 1
}

// decodeUnit returns -1 unless text starts with uXXXX.
func decodeUnit(text []byte) rune {
	var unit [2]byte
	if len(text) < len("u0000") || text[0] != 'u' {
		return -1
	}
	if _, err := hex.Decode(unit[:], text[1:5]); err != nil {
		return -1
	}
	return rune(unit[0])<<8 | rune(unit[1])
}
