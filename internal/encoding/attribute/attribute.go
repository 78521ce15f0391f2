// Package attribute has the rules for a value's content type and metadata in HTTP headers. Gateways, the client and
// imports share them, so that whatever was stored can be put again.
package attribute

import (
	"encoding/binary"
	"encoding/hex"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"
)

// The limits apply to the stored bytes.
const (
	MaxMetadataBytes    = 1024
	MaxContentTypeBytes = 256
)

const codeUnitEscapeBytes = len(`\u0000`)

// IsHeaderText reports whether text is UTF-8 that a header can carry.
func IsHeaderText(text string) bool {
	return utf8.ValidString(text) && httpguts.ValidHeaderFieldValue(text)
}

// EncodeMetadata returns the X-Metadata header of a compact JSON document.
func EncodeMetadata(document string) string {
	// DEL is the one character that a JSON string permits and an HTTP header does not.
	header := strings.ReplaceAll(document, "\x7f", `\u007f`)
	if len(header) > MaxMetadataBytes {
		return string(decodeEscapes([]byte(header), utf8.RuneSelf))
	}
	return header
}

// DecodeMetadata returns the bytes to store for an X-Metadata header. A get escapes all but printable ASCII, which can
// take its header past the limit. A header that is too long in any case is not decoded.
func DecodeMetadata(header []byte) []byte {
	if len(header) > MaxMetadataBytes && len(header) <= codeUnitEscapeBytes*MaxMetadataBytes {
		return decodeEscapes(header, unicode.MaxASCII)
	}
	return header
}

// decodeEscapes replaces the escapes of minCharacter and above by UTF-8. It keeps unpaired surrogates.
func decodeEscapes(document []byte, minCharacter rune) []byte {
	decoded := make([]byte, 0, len(document))
	for index := 0; index < len(document); index++ {
		if document[index] != '\\' || index+1 == len(document) {
			decoded = append(decoded, document[index])
		} else if character, length := parseCharacterEscape(document[index:]); character >= minCharacter {
			decoded = utf8.AppendRune(decoded, character)
			index += length - 1
		} else { // The second byte may be a backslash, which starts no escape.
			index++
			decoded = append(decoded, '\\', document[index])
		}
	}
	return decoded
}

// parseCharacterEscape returns 0 unless text starts with the \u escapes of one character.
func parseCharacterEscape(text []byte) (character rune, length int) {
	first := parseCodeUnit(text)
	if !utf16.IsSurrogate(first) {
		return first, codeUnitEscapeBytes
	}
	if character = utf16.DecodeRune(first, parseCodeUnit(text[codeUnitEscapeBytes:])); character == utf8.RuneError {
		return 0, 0
	}
	return character, 2 * codeUnitEscapeBytes
}

// parseCodeUnit returns 0 unless text starts with a \u escape.
func parseCodeUnit(text []byte) rune {
	if len(text) < codeUnitEscapeBytes || string(text[:2]) != `\u` {
		return 0
	}
	var unit [2]byte
	if _, err := hex.Decode(unit[:], text[2:codeUnitEscapeBytes]); err != nil {
		return 0
	}
	return rune(binary.BigEndian.Uint16(unit[:]))
}
