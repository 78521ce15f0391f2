// Package jsonescape shortens JSON text whose characters were escaped to fit an HTTP header.
package jsonescape

import (
	"encoding/json"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"
)

var getEscapePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\\u[dD][89abAB][[:xdigit:]]{2}\\u[dD][c-fC-F][[:xdigit:]]{2}|\\u[[:xdigit:]]{4}|\\.`)
})

// DecodeEscapes replaces the escapes of minCharacter and above by UTF-8. It keeps unpaired surrogates.
func DecodeEscapes(document string, minCharacter rune) string {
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
