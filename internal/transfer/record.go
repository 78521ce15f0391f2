package transfer

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/display"
)

const (
	formatVersion       = 1
	valueMember         = `,"value":"`
	maxContentTypeBytes = 256
	// maxExpiration is the end of the year 9999. A larger number is probably in milliseconds.
	maxExpiration = 253402300799
	maxTTLSeconds = 100 * 365 * 24 * 3600
)

// Record is one key in a file. It extends the format of `wrangler kv bulk put` by ContentType and Hash.
type Record struct {
	Key      *string `json:"key"`
	Value    *string `json:"value"`
	IsBase64 bool    `json:"base64,omitempty"`
	// Expiration is in Unix seconds. TTLSeconds overrides it. Fractions are rounded up.
	Expiration  *float64        `json:"expiration,omitempty"`
	TTLSeconds  *float64        `json:"expiration_ttl,omitempty"`
	Metadata    json.RawMessage `json:"metadata,omitempty"`
	ContentType string          `json:"content_type,omitempty"`
	Hash        string          `json:"hash,omitempty"`
	// Version is for the reader of a single record. An export omits it and an import ignores it.
	Version uint64 `json:"version,string,omitempty"`
}

// marker is the first or last line of an export. Without the last, a file cut at a line boundary would look complete.
type marker struct {
	ExportVersion int `json:"certkv_export,omitempty"`
	// Source is the fingerprint of the tenant and prefix.
	Source     string `json:"source,omitempty"`
	IsComplete bool   `json:"certkv_export_complete,omitempty"`
}

// EncodeRecord returns the line of item in an export, with the value as text if it is text.
func EncodeRecord(item *client.Item) ([]byte, error) {
	isBinary := !utf8.Valid(item.Value) || bytes.ContainsFunc(item.Value, func(character rune) bool {
		return character < ' ' && character != '\n' && character != '\r' && character != '\t'
	})
	record := &Record{Key: &item.Key, Value: new(""), IsBase64: isBinary, Metadata: item.Metadata, ContentType: item.ContentType, Hash: item.Hash, Version: item.Version}
	if item.ExpiresAt != 0 {
		record.Expiration = new(float64(item.ExpiresAt))
	}
	if !isBinary {
		record.Value = new(string(item.Value))
		return display.EncodeJSON(record, "")
	}
	// Base64 needs no escapes, so it bypasses the JSON encoder.
	frame, err := display.EncodeJSON(record, "")
	if err != nil {
		return nil, err
	}
	valueOffset := bytes.Index(frame, []byte(valueMember)) + len(valueMember)
	line := append(make([]byte, 0, len(frame)+base64.StdEncoding.EncodedLen(len(item.Value))), frame[:valueOffset]...)
	return append(base64.StdEncoding.AppendEncode(line, item.Value), frame[valueOffset:]...), nil
}

// cutPlainValue removes the value from a large record of an export if it has no escapes, so that it bypasses the JSON
// decoder. It returns any other record whole, with a nil value.
func cutPlainValue(encoded []byte) (rest, value []byte) {
	const minRecordBytes = 4096
	if len(encoded) < minRecordBytes {
		return encoded, nil
	}
	before, remainder, _ := bytes.Cut(encoded, []byte(valueMember))
	value, after, isClosed := bytes.Cut(remainder, []byte(`"`))
	// The member belongs to the record, and not to its metadata, if one brace closes the text before it.
	if !isClosed || len(before) < len(`{"":0`) || bytes.IndexByte(value, '\\') >= 0 || !json.Valid(append(slices.Clip(before), '}')) {
		return encoded, nil
	}
	return slices.Concat(before, after), value
}

// pair is a checked key and value that is ready to be put, or a marker.
type pair struct {
	marker  marker
	key     string
	value   []byte
	options client.PutOptions
	// path, if set, is the file that has the value.
	path      string
	sizeBytes int64
}

func (p *pair) isMarker() bool { return p.marker != marker{} }

// parsePair checks one JSON value of a file.
func parsePair(encoded []byte, keyPrefix string) (*pair, error) {
	if !utf8.Valid(encoded) {
		return nil, errors.New("the text is not UTF-8; save the file as UTF-8")
	}
	var parsed struct {
		Record
		marker
	}
	encoded, value := cutPlainValue(encoded)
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
	if result := (&pair{marker: parsed.marker}); result.isMarker() && parsed.Key == nil {
		return result, nil
	}
	if parsed.Value != nil {
		value = []byte(*parsed.Value)
	}
	if parsed.Key == nil || value == nil {
		return nil, errors.New(`expected a record with the strings "key" and "value"`)
	}
	if hasUnpairedSurrogate(*parsed.Key, encoded) {
		return nil, fmt.Errorf("key %q has an unpaired surrogate", *parsed.Key)
	}
	result, err := parsed.toPair(keyPrefix, value)
	if err != nil {
		return nil, fmt.Errorf("key %.100q: %w", *parsed.Key, err)
	}
	return result, nil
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
	return errors.New(strings.TrimPrefix(err.Error(), "json: "))
}

func (r *Record) toPair(keyPrefix string, value []byte) (*pair, error) {
	result := &pair{key: keyPrefix + *r.Key, value: value}
	var err error
	if result.options, err = r.toPutOptions(); err != nil {
		return nil, err
	}
	if r.IsBase64 {
		if result.value, err = base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(value, "=\r\n")); err != nil {
			return nil, fmt.Errorf("value: %w", err)
		}
	}
	if r.Hash != "" {
		if actual := body.Sum(result.value).String(); actual != r.Hash {
			return nil, fmt.Errorf(`value has hash %s, expected %s; if the value was edited, remove "hash"`, actual, r.Hash)
		}
	}
	result.sizeBytes = int64(len(result.value))
	return result, result.checkLimits()
}

func (r *Record) toPutOptions() (options client.PutOptions, err error) {
	options.ContentType = r.ContentType
	if len(r.ContentType) > maxContentTypeBytes || strings.ContainsFunc(r.ContentType, unicode.IsControl) {
		return options, fmt.Errorf("content_type is %.100q; expected up to %d bytes without control characters", r.ContentType, maxContentTypeBytes)
	}
	switch {
	case r.TTLSeconds != nil && (*r.TTLSeconds < 1 || *r.TTLSeconds > maxTTLSeconds):
		return options, fmt.Errorf("expiration_ttl is %.0f; expected 1 to %d seconds", *r.TTLSeconds, maxTTLSeconds)
	case r.TTLSeconds != nil:
		options.TTL = time.Duration(math.Ceil(*r.TTLSeconds)) * time.Second
	case r.Expiration != nil && (*r.Expiration < 1 || *r.Expiration > maxExpiration):
		return options, fmt.Errorf("expiration is %.0f; expected Unix seconds from 1 to %d", *r.Expiration, maxExpiration)
	case r.Expiration != nil:
		options.ExpiresAt = int64(math.Ceil(*r.Expiration))
	}
	if len(r.Metadata) > 0 && string(r.Metadata) != "null" {
		options.Metadata = r.Metadata
		_, err = client.EncodeMetadata(r.Metadata)
	}
	return options, err
}

func (p *pair) checkLimits() error {
	if p.sizeBytes > client.MaxValueBytes {
		return fmt.Errorf("value is %d bytes; the limit is %d", p.sizeBytes, client.MaxValueBytes)
	}
	return client.ValidateKey(p.key)
}

// ReadValue reads source to its end, and fails as soon as it exceeds the limit of a value.
func ReadValue(source io.Reader) ([]byte, error) { return readSizedValue(source, 0) }

// ReadValueFile is ReadValue for the file at path.
func ReadValueFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readSizedValue(file, information.Size())
}

func readSizedValue(source io.Reader, expectedBytes int64) ([]byte, error) {
	value := bytes.NewBuffer(make([]byte, 0, min(expectedBytes, client.MaxValueBytes)+bytes.MinRead))
	if _, err := value.ReadFrom(io.LimitReader(source, client.MaxValueBytes+1)); err != nil {
		return nil, err
	}
	if value.Len() > client.MaxValueBytes {
		return nil, fmt.Errorf("value exceeds the limit of %d bytes", client.MaxValueBytes)
	}
	return value.Bytes(), nil
}
