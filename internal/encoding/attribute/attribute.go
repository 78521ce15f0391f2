// Package attribute has the rules for a value's content type and metadata in HTTP headers. Gateways, the client and
// imports share them, so that whatever was stored can be put again.
package attribute

import (
	"encoding/json"
	"regexp"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"
)

// The limits apply to the stored bytes.
const (
	MaxMetadataBytes    = 1024
	MaxContentTypeBytes = 256
)

// IsHeaderText reports whether text is UTF-8 that a header can carry.
func IsHeaderText(text string) bool {
	return utf8.ValidString(text) && httpguts.ValidHeaderFieldValue(text)
}

// EncodeMetadata returns the X-Metadata header of a compact JSON document.
func EncodeMetadata(document string) string {
	// DEL is the one character that a JSON string permits and an HTTP header does not.
	header := strings.ReplaceAll(document, "\x7f", `\u007f`)
	if len(header) > MaxMetadataBytes {
		return decodeEscapes(header, utf8.RuneSelf)
	}
	return header
}

// DecodeMetadata returns the bytes to store for an X-Metadata header. A get escapes all but printable ASCII, which can
// take its header past the limit.
func DecodeMetadata(header []byte) []byte {
	if len(header) > MaxMetadataBytes {
		return []byte(decodeEscapes(string(header), unicode.MaxASCII))
	}
	return header
}

var getEscapePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\\u[dD][89abAB][[:xdigit:]]{2}\\u[dD][c-fC-F][[:xdigit:]]{2}|\\u[[:xdigit:]]{4}|\\.`)
})

// decodeEscapes replaces the escapes of minCharacter and above by UTF-8. It keeps unpaired surrogates.
func decodeEscapes(document string, minCharacter rune) string {
	return getEscapePattern().ReplaceAllStringFunc(document, func(escape string) string {
		var decoded string
		err := json.Unmarshal([]byte(`"`+escape+`"`), &decoded)
		character, _ := utf8.DecodeRuneInString(decoded)
		if err != nil || character < minCharacter || character == utf8.RuneError && !strings.EqualFold(escape, `\ufffd`) {
			return escape
		}
		return decoded
	})
}
