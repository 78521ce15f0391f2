// Package kvjson decodes the pairs of `wrangler kv bulk put`, for the bulk routes and for import.
package kvjson

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/base64"
)

const (
	// MaxExpirySeconds bounds both forms of expiry: it is the end of the year 9999.
	MaxExpirySeconds = 253402300799
	// maxMetadataTextBytes has room for the indentation and the escapes of any metadata that a put accepts.
	maxMetadataTextBytes = 64 << 10
)

// Errors of DecodePair.
var (
	ErrIncompletePair  = errors.New(`expected a record with the strings "key" and "value"`)
	ErrMetadataTooLong = errors.New("metadata is too long")
)

// Pair is one put. It does not refer to the decoder's input. The caller checks the sizes of its fields.
type Pair struct {
	Key, Value []byte
	Metadata   []byte // compact JSON, or nil
	// At most one of these is not 0.
	TTLSeconds int64
	ExpiresAt  int64 // Unix seconds
}

// NewDecoder returns a decoder for DecodePair. It reads a *bytes.Buffer in place. Detecting duplicate names would take
// many times the memory of the input, and metadata may have unpaired surrogates, as in a single put.
func NewDecoder(source io.Reader) *jsontext.Decoder {
	return jsontext.NewDecoder(source, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// DecodePair reads one object. As in wrangler, the last of two members with one name counts, and members with other
// names are no error: those go to visitOther, unless that is nil. It must not keep value. A null member is absent.
func DecodePair(decoder *jsontext.Decoder, visitOther func(name string, value jsontext.Value) error) (Pair, error) {
	if token, err := decoder.ReadToken(); err != nil {
		return Pair{}, err
	} else if token.Kind() != '{' {
		return Pair{}, newKindError("the record", token.Kind(), "an object")
	}
	builder := pairBuilder{visitOther: visitOther}
	for {
		token, err := decoder.ReadToken()
		if err != nil {
			return Pair{}, err
		} else if token.Kind() == '}' {
			return builder.finishPair()
		}
		name := token.String()
		value, err := decoder.ReadValue()
		if err == nil {
			err = builder.setMember(name, value)
		}
		if err != nil {
			return Pair{}, err
		}
	}
}

type pairBuilder struct {
	Pair
	isBase64   bool
	visitOther func(name string, value jsontext.Value) error
}

func (b *pairBuilder) setMember(name string, value jsontext.Value) (err error) {
	switch kind := value.Kind(); name {
	case "key":
		b.Key, err = DecodeString(name, value)
	case "value":
		b.Value, err = DecodeString(name, value)
	case "expiration":
		b.ExpiresAt, err = decodeSeconds(name, value)
	case "expiration_ttl":
		b.TTLSeconds, err = decodeSeconds(name, value)
	case "base64":
		if b.isBase64 = kind == 't'; kind != 't' && kind != 'f' && kind != 'n' {
			return newKindError(`"base64"`, kind, "a boolean")
		}
	case "metadata":
		if len(value) > maxMetadataTextBytes {
			return fmt.Errorf("%w: %d bytes", ErrMetadataTooLong, len(value))
		}
		b.Metadata, err = CompactMetadata(value.Clone())
	default:
		if b.visitOther != nil {
			return b.visitOther(name, value)
		}
	}
	return err
}

func (b *pairBuilder) finishPair() (Pair, error) {
	if b.TTLSeconds != 0 {
		b.ExpiresAt = 0
	}
	switch {
	case b.Key == nil || b.Value == nil:
		return b.Pair, ErrIncompletePair
	case b.TTLSeconds > MaxExpirySeconds:
		return b.Pair, fmt.Errorf("expiration_ttl is %d; expected 1 to %d seconds", b.TTLSeconds, MaxExpirySeconds)
	case b.ExpiresAt > MaxExpirySeconds:
		return b.Pair, fmt.Errorf("expiration is %d; expected Unix seconds from 1 to %d", b.ExpiresAt, MaxExpirySeconds)
	case !b.isBase64:
		return b.Pair, nil
	}
	text := bytes.TrimRight(b.Value, "=\r\n")
	b.Value = make([]byte, base64.RawStdEncoding.DecodedLen(len(text)))
	length, err := base64.RawStdEncoding.Decode(b.Value, text)
	if err != nil { // Its offset omits the bytes that vector instructions decoded.
		return b.Pair, errors.New("value has illegal base64 data; expected only A-Z, a-z, 0-9, + and /, in groups of 4")
	}
	b.Value = b.Value[:length]
	return b.Pair, nil
}

// DecodeString returns the content of the member name, or nil if value is null.
func DecodeString(name string, value jsontext.Value) ([]byte, error) {
	if kind := value.Kind(); kind == 'n' {
		return nil, nil
	} else if kind != '"' {
		return nil, newKindError(strconv.Quote(name), kind, "a string")
	}
	content, err := jsontext.AppendUnquote(make([]byte, 0, len(value)), value)
	if err != nil { // Replacement characters would store bytes that nobody sent.
		return nil, fmt.Errorf("%s is not UTF-8, or has an unpaired surrogate", name)
	}
	return content, nil
}

// decodeSeconds rounds a fraction up, and returns 0 for null.
func decodeSeconds(name string, value jsontext.Value) (int64, error) {
	if kind := value.Kind(); kind == 'n' {
		return 0, nil
	} else if kind != '0' {
		return 0, newKindError(strconv.Quote(name), kind, "a number")
	}
	seconds, err := strconv.ParseFloat(string(value), 64)
	if err != nil || seconds < 1 || seconds >= math.MaxInt64 {
		return 0, fmt.Errorf("%s is %.40s; expected 1 to %d", name, []byte(value), MaxExpirySeconds)
	}
	return int64(math.Ceil(seconds)), nil
}

// CompactMetadata removes the whitespace of document in place. It returns nil for null, which means no metadata.
func CompactMetadata(document jsontext.Value) ([]byte, error) {
	if err := document.Compact(); err != nil || document.Kind() == 'n' {
		return nil, err
	}
	return document, nil
}

var kindNames = map[jsontext.Kind]string{
	'n': "null", 'f': "boolean", 't': "boolean", '"': "string", '0': "number", '{': "object", '[': "array",
}

func newKindError(subject string, kind jsontext.Kind, expected string) error {
	return fmt.Errorf("%s is a JSON %s; expected %s", subject, kindNames[kind], expected)
}
