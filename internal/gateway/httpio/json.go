package httpio

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/corvane/certkv/internal/cluster/body"
)

// AppendJSONString appends text, which is valid UTF-8, as a JSON string.
func AppendJSONString(destination, text []byte) []byte {
	if needsEscape(text) {
		encoded, _ := json.Marshal(string(text)) // strings always encode
		return append(destination, encoded...)
	}
	return append(append(append(destination, '"'), text...), '"')
}

// needsEscape tests 8 bytes at a time for control characters, quotes and backslashes.
func needsEscape(text []byte) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; len(text) >= 8; text = text[8:] {
		word := binary.LittleEndian.Uint64(text)
		// An ASCII byte borrows from its high bit only if it is less than what is subtracted.
		if ((word-' '*ones)|((word^'"'*ones)-ones)|((word^'\\'*ones)-ones))&^word&highBits != 0 {
			return true
		}
	}
	return slices.ContainsFunc(text, func(character byte) bool { return character < ' ' || character == '"' || character == '\\' })
}

// hexPairs has the two digits of each byte, in little-endian order.
var hexPairs = func() (pairs [256]uint16) {
	for value := range pairs {
		pairs[value] = binary.LittleEndian.Uint16(hex.AppendEncode(nil, []byte{byte(value)}))
	}
	return pairs
}()

// AppendHash is hex.AppendEncode, which is the largest cost of a list entry, with fewer stores.
func AppendHash(destination []byte, hash *body.Hash) []byte {
	length := len(destination)
	destination = slices.Grow(destination, 2*body.HashSize)[:length+2*body.HashSize]
	digits := (*[2 * body.HashSize]byte)(destination[length:])
	for index := 0; index < body.HashSize; index += 4 {
		binary.LittleEndian.PutUint64(digits[2*index:], uint64(hexPairs[hash[index]])|uint64(hexPairs[hash[index+1]])<<16|
			uint64(hexPairs[hash[index+2]])<<32|uint64(hexPairs[hash[index+3]])<<48)
	}
	return destination
}

// AppendJSONSeparator precedes an element of the array that destination has begun.
func AppendJSONSeparator(destination []byte) []byte {
	if destination[len(destination)-1] == '[' {
		return destination
	}
	return append(destination, ',')
}

// AppendJSONOrNull appends a JSON document, or null if it is empty.
func AppendJSONOrNull(destination, document []byte) []byte {
	if len(document) == 0 {
		return append(destination, "null"...)
	}
	return append(destination, document...)
}

// AppendASCIIJSON appends a valid JSON document in a form that fits a header: one line of ASCII.
func AppendASCIIJSON(destination, document []byte) []byte {
	for _, character := range string(document) {
		switch {
		case character < ' ':
			destination = append(destination, ' ') // valid JSON has these only as whitespace
		case character < utf8.RuneSelf-1:
			destination = append(destination, byte(character))
		default:
			for _, unit := range utf16.AppendRune(nil, character) {
				destination = fmt.Appendf(destination, `\u%04x`, unit)
			}
		}
	}
	return destination
}
