package workerskv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/base64"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/jsonstring"
)

const (
	maxBulkWriteCount = 10_000
	maxBulkBodyBytes  = 100 << 20
	// A body is held once decoded, and its largest element once more in the decoder.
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
	*s, _ = jsonstring.AppendUnescaped(make([]byte, 0, len(quoted)), quoted[1:len(quoted)-1]) // ReadValue has validated it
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

func decodePut(decoder *jsontext.Decoder) (write gateway.BulkWrite, err error) {
	var pair bulkPair
	if err := json.UnmarshalDecode(decoder, &pair); err != nil {
		return write, err
	}
	write = gateway.BulkWrite{Key: pair.Key, Value: pair.Value, Attributes: newAttributes(pair.ExpirationTTL, pair.Expiration)}
	if pair.Value == nil {
		return write, errors.New("value is absent; expected a string")
	}
	if pair.IsBase64 {
		write.Value = make([]byte, base64.StdEncoding.DecodedLen(len(pair.Value)))
		length, err := base64.StdEncoding.Decode(write.Value, pair.Value)
		if err != nil {
			return write, errors.New("value is not padded base64")
		}
		write.Value = write.Value[:length]
	}
	write.Attributes.Metadata, err = compactMetadata(pair.Metadata)
	return write, err
}

func decodeDelete(decoder *jsontext.Decoder) (gateway.BulkWrite, error) {
	var key jsonString
	err := key.UnmarshalJSONFrom(decoder)
	return gateway.BulkWrite{Key: key, IsDelete: true}, err
}

func (r *request) putMany() error {
	if err := cmp.Or(gateway.CheckWritable(r.grant), gateway.CheckQuota(r.tenant)); err != nil {
		return err
	}
	return r.writeMany(decodePut)
}

func (r *request) deleteMany() error {
	if err := gateway.CheckWritable(r.grant); err != nil {
		return err
	}
	return r.writeMany(decodeDelete)
}

type writeDecoder func(*jsontext.Decoder) (gateway.BulkWrite, error)

// writeMany answers a partial failure with an error status, because wrangler ignores unsuccessful_keys.
func (r *request) writeMany(decode writeDecoder) error {
	var writes []gateway.BulkWrite
	err := r.decodeBody(maxBulkBodyBytes, func(decoder *jsontext.Decoder) (err error) {
		writes, err = decodeWrites(decoder, decode)
		return err
	})
	if err != nil {
		return err
	}
	result := bulkWriteResult{SuccessfulKeyCount: len(writes), UnsuccessfulKeys: []string{}}
	writes = dropSupersededWrites(writes)
	if err = r.operation.WriteMany(writes); err == nil {
		return writeSuccess(r.RequestCtx, result, nil)
	}
	for _, write := range writes {
		if !write.IsApplied {
			result.UnsuccessfulKeys = append(result.UnsuccessfulKeys, string(write.Key))
		}
	}
	result.SuccessfulKeyCount = len(writes) - len(result.UnsuccessfulKeys)
	writeFailure(r.RequestCtx, err, result)
	return nil
}

// decodeBody reserves the memory for a JSON request body, and checks that decode consumes all of it.
func (r *request) decodeBody(maxBytes int, decode func(*jsontext.Decoder) error) error {
	maxBytes = min(maxBytes, r.operation.GetMaxReservation()/bulkMemoryFactor)
	stream, length := r.openBody()
	if length < 0 {
		length = maxBytes
	}
	source := &io.LimitedReader{R: stream, N: int64(maxBytes) + 1}
	var err error
	if length <= maxBytes {
		if err := r.operation.ReserveMemory(bulkMemoryFactor*length + writeOverheadBytes*min(length/minElementBytes, maxBulkWriteCount)); err != nil {
			return err
		}
		decoder := jsontext.NewDecoder(source)
		if err = decode(decoder); err == nil {
			if _, endErr := decoder.ReadToken(); !errors.Is(endErr, io.EOF) {
				err = errors.New("it does not end after the JSON document")
			}
		}
	}
	if length > maxBytes || source.N == 0 {
		return gateway.Errorf(http.StatusRequestEntityTooLarge, "body_too_large", "the request body exceeds the limit of %d bytes", maxBytes)
	}
	err = cmp.Or(stream.failure, err)
	if _, isClassified := errors.AsType[*gateway.Error](err); err != nil && !isClassified {
		return gateway.Invalidf("body_invalid", "the request body is invalid: %.300s", err.Error())
	}
	return err
}

// decodeWrites validates every element, so that an invalid request changes nothing.
func decodeWrites(decoder *jsontext.Decoder, decode writeDecoder) (writes []gateway.BulkWrite, err error) {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return nil, errors.New("expected a JSON array")
	}
	for now := time.Now(); decoder.PeekKind() != ']'; {
		if len(writes) == maxBulkWriteCount {
			return nil, gateway.Invalidf("too_many_keys", "the request has more than %d keys, which is the limit", maxBulkWriteCount)
		}
		write, err := decode(decoder)
		if err != nil {
			return nil, fmt.Errorf("element %d: %w", len(writes), err)
		}
		if err := write.Validate(now); err != nil {
			failure := gateway.Classify(err)
			return nil, gateway.Errorf(failure.Status, failure.Code, "element %d: %s", len(writes), failure.Message)
		}
		writes = append(writes, write)
	}
	_, err = decoder.ReadToken()
	return writes, err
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
