package transfer

import (
	"bytes"

	"github.com/segmentio/asm/base64"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/display"
	"github.com/corvane/certkv/internal/jsonstring"
)

const valueMember = `,"value":"`

// EncodeRecord returns the line of item in an export, with the value as text if it is text. The line is from
// buffer.Get. Pass it through display.EscapeJSON for a terminal.
func EncodeRecord(item *client.Item) ([]byte, error) {
	record := &Record{Key: &item.Key, Value: new(""), IsBase64: !jsonstring.IsText(item.Value), Metadata: item.Metadata, ContentType: item.ContentType, Hash: item.Hash, Version: item.Version}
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
		line = jsonstring.AppendEscaped(line, item.Value)
	}
	return append(line, frame[valueOffset:]...), nil
}
