package httpio

import (
	"encoding/json"
	"fmt"
	"unicode/utf16"
	"unicode/utf8"
)

// AppendJSONString appends text, which is valid UTF-8, as a JSON string.
func AppendJSONString(destination, text []byte) []byte {
	for _, character := range text {
		if character < ' ' || character == '"' || character == '\\' {
			encoded, _ := json.Marshal(string(text)) // strings always encode
			return append(destination, encoded...)
		}
	}
	return append(append(append(destination, '"'), text...), '"')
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
