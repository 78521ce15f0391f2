// Package atomicjson has the body of POST /v1/atomic, for gateways, the edge process and the clients.
package atomicjson

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/base64"

	"github.com/corvane/certkv/internal/encoding/kvjson"
)

const (
	// Path is the route of atomic writes.
	Path = "/v1/atomic"
	// MaxKeyCount counts a key that is both checked and written once.
	MaxKeyCount = 100
	// MaxValueBytes bounds the values together.
	MaxValueBytes = 1 << 20
	// MaxBodyBytes allows for values, keys and attributes that consist of \u escapes.
	MaxBodyBytes = 9 << 20
)

// ErrTooManyKeys reports a list that alone exceeds MaxKeyCount.
var ErrTooManyKeys = fmt.Errorf("a list has more than %d entries, which is the limit of keys", MaxKeyCount)

// Request is an atomic write.
type Request struct {
	Checks  List[Check]  `json:"checks,omitempty"`
	Puts    List[Put]    `json:"puts,omitempty"`
	Deletes List[string] `json:"deletes,omitempty"`
}

// Check requires that Key has Version, or is absent if that is 0.
type Check struct {
	Key     string
	Version uint64
}

// Put is one value with its attributes.
type Put struct {
	Key string `json:"key"`
	// Value is text, or base64 with IsBase64. It is nil if the member is missing.
	Value       *string        `json:"value"`
	IsBase64    bool           `json:"base64,omitzero"`
	ContentType string         `json:"content_type,omitempty"`
	Metadata    jsontext.Value `json:"metadata,omitzero"`
	TTLSeconds  *int64         `json:"ttl,omitzero"`
}

// Failure is what the body of a 412 has beside its error.
type Failure struct {
	FailedChecks []Check `json:"failed_checks"`
}

// Decode refuses unknown and repeated members, and text that is not UTF-8.
func Decode(content []byte) (*Request, error) {
	request := &Request{}
	return request, json.Unmarshal(content, request, json.RejectUnknownMembers(true))
}

// Encode fails on text that is not UTF-8, and on invalid metadata.
func (r *Request) Encode() ([]byte, error) { return json.Marshal(r) }

// ListWrittenKeys returns the keys of the puts and the deletes.
func (r *Request) ListWrittenKeys() (keys []string) {
	for _, put := range r.Puts {
		keys = append(keys, put.Key)
	}
	return append(keys, r.Deletes...)
}

// DecodeContent returns the value's bytes, and the metadata in its compact form.
func (p *Put) DecodeContent() (value, metadata []byte, err error) {
	switch {
	case p.Value == nil:
		return nil, nil, errors.New(`"value" is missing; expected a string`)
	case p.TTLSeconds != nil && *p.TTLSeconds < 1:
		return nil, nil, fmt.Errorf("ttl is %d; expected 1 or more seconds", *p.TTLSeconds)
	case !p.IsBase64:
		value = []byte(*p.Value)
	default:
		if value, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(*p.Value, "=")); err != nil {
			return nil, nil, errors.New("value has illegal base64 data; expected only A-Z, a-z, 0-9, + and /")
		}
	}
	if len(p.Metadata) > 0 {
		metadata, err = kvjson.CompactMetadata(p.Metadata)
	}
	return value, metadata, err
}

// List stops decoding after MaxKeyCount entries, because empty ones take many times the memory of their text.
type List[T any] []T

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (l *List[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() == 'n' {
		return err
	} else if token.Kind() != '[' {
		return errors.New("expected an array")
	}
	for decoder.PeekKind() != ']' {
		if len(*l) == MaxKeyCount {
			return ErrTooManyKeys
		}
		var entry T
		if err := json.UnmarshalDecode(decoder, &entry); err != nil {
			return err
		}
		*l = append(*l, entry)
	}
	_, err := decoder.ReadToken()
	return err
}

type encodedCheck struct {
	Key     string         `json:"key"`
	Version jsontext.Value `json:"version"`
}

// MarshalJSON implements json.Marshaler.
func (c Check) MarshalJSON() ([]byte, error) {
	version := "null"
	if c.Version != 0 {
		version = `"` + strconv.FormatUint(c.Version, 10) + `"`
	}
	return json.Marshal(encodedCheck{c.Key, jsontext.Value(version)})
}

// UnmarshalJSON implements json.Unmarshaler. A missing version is an error, because it would check for absence.
func (c *Check) UnmarshalJSON(content []byte) error {
	var encoded encodedCheck
	if err := json.Unmarshal(content, &encoded, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	version, err := strconv.ParseUint(strings.Trim(string(encoded.Version), `"`), 10, 64)
	if encoded.Version.Kind() != 'n' && (err != nil || version == 0) {
		return fmt.Errorf(`the version of key %.100q is %.40q; expected a version such as "17", or null for an absent key`, encoded.Key, string(encoded.Version))
	}
	*c = Check{encoded.Key, version}
	return nil
}
