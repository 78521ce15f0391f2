package transfer

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/base64"
	"github.com/segmentio/asm/utf8"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/platform/buffer"
)

const valueMember = `,"value":"`

// EncodeRecord returns the line of item in an export, with the value as text if it is text. The line is from
// buffer.Get. Pass it through display.EscapeJSON for a terminal.
func EncodeRecord(item *client.Item) ([]byte, error) {
	record := &Record{Key: &item.Key, Value: new(""), IsBase64: !isText(item.Value), Metadata: item.Metadata, ContentType: item.ContentType, Hash: item.Hash, Version: item.Version}
	if item.ExpiresAt != 0 {
		record.Expiration = new(float64(item.ExpiresAt))
	}
	frame, err := display.EncodeJSON(record, "")
	if err != nil {
		return nil, err
	}
	valueOffset := bytes.Index(frame, []byte(valueMember)) + len(valueMember)
	// The size of base64 also has room for the escapes of most text.
	encodedBytes := base64.StdEncoding.EncodedLen(len(item.Value))
	line := buffer.Get(len(frame) + encodedBytes)[:valueOffset]
	copy(line, frame)
	if record.IsBase64 {
		line = line[:valueOffset+encodedBytes]
		base64.StdEncoding.Encode(line[valueOffset:], item.Value)
	} else {
		line, err = jsontext.AppendQuote(line[:valueOffset-1], item.Value)
		valueOffset++ // The frame's quotes are replaced.
	}
	return append(line, frame[valueOffset:]...), err
}

// isText reports whether value is UTF-8 without control characters other than tab, line feed and carriage return.
func isText(value []byte) bool {
	return utf8.Valid(value) && !slices.ContainsFunc(value, func(character byte) bool {
		return character < ' ' && character != '\t' && character != '\n' && character != '\r'
	})
}
