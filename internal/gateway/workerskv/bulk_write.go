package workerskv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/base64"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/tenants"
	"github.com/corvane/certkv/internal/jsonstring"
)

const (
	maxBulkWriteCount = 10_000
	maxBulkBodyBytes  = 100 << 20
	// A body is held as it arrived, and once more decoded.
	bulkMemoryFactor = 2
	// The memory of one write apart from its key, value and metadata, and the shortest element that yields one.
	writeOverheadBytes = 160
	minElementBytes    = len(`"k",`)
)

type bulkWriteResult struct {
	SuccessfulKeyCount int      `json:"successful_key_count"`
	UnsuccessfulKeys   []string `json:"unsuccessful_keys"`
}

// jsonString is the content of a JSON string. It is nil if the string is absent or null.
type jsonString []byte

func (s *jsonString) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	quoted, err := decoder.ReadValue()
	if err != nil || quoted.Kind() == 'n' {
		return err
	}
	if quoted.Kind() != '"' {
		return fmt.Errorf("value is %.40s; expected a string", []byte(quoted))
	}
	*s, _ = jsonstring.AppendUnescaped([]byte{}, quoted[1:len(quoted)-1]) // ReadValue has validated it
	return nil
}

type bulkPair struct {
	Key           jsonString     `json:"key"`
	Value         jsonString     `json:"value"`
	IsBase64      bool           `json:"base64"`
	Expiration    int64          `json:"expiration"`
	ExpirationTTL int64          `json:"expiration_ttl"`
	Metadata      jsontext.Value `json:"metadata"`
}

func decodePut(decoder *jsontext.Decoder, outline *jsonstring.Outline) (write gateway.BulkWrite, err error) {
	var pair bulkPair
	if err := json.UnmarshalDecode(decoder, &pair); err != nil {
		return write, err
	}
	write = gateway.BulkWrite{Key: pair.Key, Attributes: newAttributes(pair.ExpirationTTL, pair.Expiration)}
	if pair.Value == nil {
		return write, errors.New("value is absent; expected a string")
	}
	if write.Value, err = pair.decodeValue(outline); err != nil {
		return write, err
	}
	write.Attributes.Metadata, err = compactMetadata(pair.Metadata)
	return write, err
}

func (p *bulkPair) decodeValue(outline *jsonstring.Outline) ([]byte, error) {
	text := []byte(p.Value)
	if content := outline.TakeContent(text); content != nil {
		isValid := jsonstring.IsUTF8(content)
		if text = content; isValid && (!p.IsBase64 || jsonstring.NeedsEscapes(content)) { // base64 without escapes is decoded in place
			text, isValid = jsonstring.AppendUnescaped(nil, content)
		}
		if !isValid {
			return nil, errors.New("value is not a JSON string")
		}
	}
	if !p.IsBase64 {
		return text, nil
	}
	value := make([]byte, base64.StdEncoding.DecodedLen(len(text)))
	length, err := base64.StdEncoding.Decode(value, text)
	if err != nil {
		return nil, errors.New("value is not padded base64")
	}
	return value[:length], nil
}

func decodeDelete(decoder *jsontext.Decoder, _ *jsonstring.Outline) (gateway.BulkWrite, error) {
	var key jsonString
	err := key.UnmarshalJSONFrom(decoder)
	return gateway.BulkWrite{Key: key, IsDelete: true}, err
}

func (r *request) putMany() error {
	if err := cmp.Or(tenants.CheckWritable(r.grant), gateway.CheckQuota(r.tenant, gateway.WriteOptions{})); err != nil {
		return err
	}
	return r.writeMany(decodePut)
}

func (r *request) deleteMany() error {
	if err := tenants.CheckWritable(r.grant); err != nil {
		return err
	}
	return r.writeMany(decodeDelete)
}

// writeDecoder decodes the next element of an outline.
type writeDecoder func(*jsontext.Decoder, *jsonstring.Outline) (gateway.BulkWrite, error)

// writeMany answers a partial failure with an error status, because wrangler ignores unsuccessful_keys.
func (r *request) writeMany(decode writeDecoder) error {
	var writes []gateway.BulkWrite
	err := r.decodeBody(maxBulkBodyBytes, func(text []byte) (err error) {
		writes, err = decodeWrites(text, decode)
		return err
	})
	if err != nil {
		return err
	}
	result := bulkWriteResult{SuccessfulKeyCount: len(writes), UnsuccessfulKeys: []string{}}
	writes = dropSupersededWrites(writes)
	// The body's memory is free again, so another request can be read while this one waits for its commits.
	if err := r.operation.ResizeReservation(countHeldBytes(writes)); err != nil {
		return err
	}
	if err = r.operation.WriteMany(writes); err == nil {
		return writeSuccess(r.Exchange, result, nil)
	}
	for _, write := range writes {
		if !write.IsApplied {
			result.UnsuccessfulKeys = append(result.UnsuccessfulKeys, string(write.Key))
		}
	}
	result.SuccessfulKeyCount = len(writes) - len(result.UnsuccessfulKeys)
	r.partialResult = result
	return err
}

func countHeldBytes(writes []gateway.BulkWrite) (byteCount int) {
	for _, write := range writes {
		byteCount += writeOverheadBytes + cap(write.Key) + cap(write.Value) + len(write.Attributes.Metadata)
	}
	return byteCount
}

// decodeWrites validates every element, so that an invalid request changes nothing. The result does not refer to text.
func decodeWrites(text []byte, decode writeDecoder) ([]gateway.BulkWrite, error) {
	// Large values bypass the general decoder, which is still needed to explain an error or to check other large strings.
	if outline := jsonstring.NewOutline(text); outline.CountContents() > 0 {
		if writes, err := decodeArray(outline, decode); err == nil && outline.CountContents() == 0 {
			return writes, nil
		}
	}
	return decodeArray(&jsonstring.Outline{Text: text}, decode)
}

func decodeArray(outline *jsonstring.Outline, decode writeDecoder) (writes []gateway.BulkWrite, err error) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(outline.Text)) // which it reads in place
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return nil, errors.New("expected a JSON array")
	}
	for decoder.PeekKind() != ']' {
		if len(writes) == maxBulkWriteCount {
			return nil, apierror.Invalidf("too_many_keys", "the request has more than %d keys, which is the limit", maxBulkWriteCount)
		}
		write, err := decode(decoder, outline)
		if err != nil {
			return nil, fmt.Errorf("element %d: %w", len(writes), err)
		}
		if err := write.Validate(); err != nil {
			failure := apierror.Classify(err)
			return nil, apierror.Errorf(failure.Status, failure.Code, "element %d: %s", len(writes), failure.Message)
		}
		writes = append(writes, write)
	}
	if _, err := decoder.ReadToken(); err != nil {
		return nil, err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, errors.New("it does not end after the JSON document")
	}
	return writes, nil
}

// dropSupersededWrites keeps the last write of each key, because concurrent writes have no order.
func dropSupersededWrites(writes []gateway.BulkWrite) []gateway.BulkWrite {
	isSeen := make(map[string]bool, len(writes))
	first := len(writes)
	for _, write := range slices.Backward(writes) {
		if !isSeen[string(write.Key)] {
			isSeen[string(write.Key)] = true
			first--
			writes[first] = write
		}
	}
	return writes[first:]
}
