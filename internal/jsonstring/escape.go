// Package jsonstring converts between large values and the content of JSON strings, without the quotes.
//
// General JSON libraries branch on every escape, and text such as a stored JSON document has one every few bytes, at
// offsets that the processor cannot predict. The loops here use tables instead. See journal/import-export.md.
package jsonstring

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/segmentio/asm/utf8"
)

const (
	// blockBytes of input stay in the first-level cache between the check for escapes and the conversion.
	blockBytes      = 4 << 10
	maxEscapeBytes  = len(`\u0000`)
	wordBytes       = 8
	escapedBytes    = "\"\\\b\f\n\r\t"
	escapeLetters   = `"\bfnrt`
	ones, highBits  = 0x0101010101010101, 0x8080808080808080
	escapeSizeShift = 56
)

// escapes has the encoding of each byte in little-endian order, and its length in the highest byte.
var escapes = func() (table [256]uint64) {
	for character := range table {
		encoded := []byte{byte(character)}
		if index := bytes.IndexByte([]byte(escapedBytes), byte(character)); index >= 0 {
			encoded = []byte{'\\', escapeLetters[index]}
		} else if character < ' ' {
			encoded = fmt.Appendf(nil, `\u%04x`, character)
		}
		var word [wordBytes]byte
		word[wordBytes-1] = byte(copy(word[:], encoded))
		table[character] = binary.LittleEndian.Uint64(word[:])
	}
	return table
}()

// IsUTF8 is utf8.Valid with vector instructions.
func IsUTF8(text []byte) bool { return utf8.Valid(text) }

// NeedsEscapes reports whether text has a control character, a quote or a backslash.
func NeedsEscapes(text []byte) bool {
	for ; len(text) >= wordBytes; text = text[wordBytes:] {
		// Subtracting n from every byte sets a high bit that was clear only if some byte is less than n.
		// Flipping bit 1 keeps control characters below 0x20 and turns the quote into 0x20.
		word := binary.LittleEndian.Uint64(text)
		if (((word^ones*2)-ones*0x21)|((word^ones*'\\')-ones))&^word&highBits != 0 {
			return true
		}
	}
	return slices.ContainsFunc(text, func(character byte) bool { return escapes[character]>>escapeSizeShift > 1 })
}

// IsText reports whether value is UTF-8 without control characters other than tab, line feed and carriage return.
func IsText(value []byte) bool {
	for block := range slices.Chunk(value, blockBytes) {
		if NeedsEscapes(block) && hasBinaryControl(block) {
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

func hasBinaryControl(block []byte) bool {
	var found uint8
	for _, character := range block {
		found |= binaryControls[character]
	}
	return found != 0
}

// AppendEscaped appends text with the escapes that JSON requires. It does not check that text is UTF-8.
func AppendEscaped(destination, text []byte) []byte {
	for block := range slices.Chunk(text, blockBytes) {
		if !NeedsEscapes(block) {
			destination = append(destination, block...)
			continue
		}
		destination = slices.Grow(destination, maxEscapeBytes*len(block)+wordBytes)
		destination = destination[:len(destination)+escapeBlock(destination[len(destination):cap(destination)], block)]
	}
	return destination
}

func escapeBlock(output, block []byte) (length int) {
	for _, character := range block {
		escape := escapes[character]
		binary.LittleEndian.PutUint64(output[length:length+wordBytes], escape)
		length += int(escape >> escapeSizeShift)
	}
	return length
}
