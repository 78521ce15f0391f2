package transfer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/segmentio/asm/base64"

	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/jsonstring"
)

type parsedRecord struct {
	Record
	marker
}

// parsePair checks one JSON value of a file. The result does not refer to encoded.
func parsePair(encoded []byte, keyPrefix string) (*pair, error) {
	if len(encoded) > maxRecordBytes {
		return nil, fmt.Errorf("the record exceeds %d bytes, or a quote or brace is missing", maxRecordBytes)
	}
	if result := parseLargePair(encoded, keyPrefix); result != nil {
		return result, nil
	}
	if !jsonstring.IsUTF8(encoded) {
		return nil, errors.New("the text is not UTF-8; save the file as UTF-8")
	}
	parsed, err := decodeRecord(encoded)
	switch {
	case err != nil:
		return nil, err
	case parsed.Key == nil && parsed.marker != marker{}:
		return &pair{marker: parsed.marker}, nil
	case parsed.Key == nil || parsed.Value == nil:
		return nil, errors.New(`expected a record with the strings "key" and "value"`)
	}
	result, err := parsed.toPair(keyPrefix, []byte(*parsed.Value))
	if err != nil {
		return nil, fmt.Errorf("key %.100q: %w", *parsed.Key, err)
	}
	return result, nil
}

// parseLargePair is a shortcut for a large, valid record. It returns nil for any other, which the caller then explains.
func parseLargePair(encoded []byte, keyPrefix string) *pair {
	outline := jsonstring.NewOutline(encoded)
	if outline.CountContents() != 1 || !jsonstring.IsUTF8(outline.Text) {
		return nil
	}
	parsed, err := decodeRecord(outline.Text)
	if err != nil || parsed.Key == nil || parsed.Value == nil {
		return nil
	}
	content := outline.TakeContent([]byte(*parsed.Value))
	if content == nil {
		return nil
	}
	if !parsed.IsBase64 || jsonstring.NeedsEscapes(content) { // base64 without escapes is decoded in place
		// An escape stands for a whole character, so the value, which can be much shorter, is UTF-8 only if its text is.
		var isValid bool
		if content, isValid = jsonstring.AppendUnescaped(buffer.Get(len(content))[:0], content); !isValid || !jsonstring.IsUTF8(content) {
			return nil
		}
	}
	result, err := parsed.toPair(keyPrefix, content)
	if err != nil {
		return nil
	}
	return result
}

func decodeRecord(encoded []byte) (*parsedRecord, error) {
	var parsed parsedRecord
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&parsed)
	if parsed.ExportVersion > formatVersion {
		return nil, fmt.Errorf("the export has format version %d; this release reads version %d", parsed.ExportVersion, formatVersion)
	}
	if err != nil {
		return nil, explainJSONError(err)
	}
	if rest := bytes.TrimSpace(encoded[decoder.InputOffset():]); len(rest) > 0 {
		return nil, fmt.Errorf("%.20q follows the record; expected one record per line, or a JSON array", rest)
	}
	if parsed.Key != nil && hasUnpairedSurrogate(*parsed.Key, encoded) {
		return nil, fmt.Errorf("key %q has an unpaired surrogate", *parsed.Key)
	}
	return &parsed, nil
}

// decodeBase64 accepts text with or without padding, and returns a slice from buffer.Get.
func decodeBase64(text []byte) ([]byte, error) {
	text = bytes.TrimRight(text, "=\r\n")
	value := buffer.Get(base64.RawStdEncoding.DecodedLen(len(text)))
	length, err := base64.RawStdEncoding.Decode(value, text)
	if err != nil { // its offset omits the bytes that vector instructions decoded
		return nil, errors.New("illegal base64 data; expected only A-Z, a-z, 0-9, + and /, in groups of 4")
	}
	return value[:length], nil
}

// hasUnpairedSurrogate detects that decoding put U+FFFD into key, which would make it another key.
func hasUnpairedSurrogate(key string, encoded []byte) bool {
	const replacement = string(utf8.RuneError)
	var raw struct{ Key json.RawMessage }
	if !strings.Contains(key, replacement) || json.Unmarshal(encoded, &raw) != nil {
		return false
	}
	text := strings.ToLower(string(raw.Key))
	return strings.Count(key, replacement) > strings.Count(text, replacement)+strings.Count(text, `\ufffd`)
}

func explainJSONError(err error) error {
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := mismatch.Field[strings.LastIndex(mismatch.Field, ".")+1:]
		if field == "" {
			return fmt.Errorf("the record is a JSON %s; expected an object", mismatch.Value)
		}
		return fmt.Errorf("%q is a JSON %s; expected a %s", field, mismatch.Value, strings.Replace(mismatch.Type.String(), "float64", "number", 1))
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the record is incomplete; expected one record per line, or a JSON array")
	}
	if _, ok := errors.AsType[*json.SyntaxError](err); ok {
		return err
	}
	return errors.New(strings.TrimPrefix(err.Error(), "json: "))
}
