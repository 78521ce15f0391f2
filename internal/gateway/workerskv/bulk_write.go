package workerskv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/corvane/certkv/internal/encoding/kvjson"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/writepath"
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

func decodePut(decoder *jsontext.Decoder, members *kvjson.MemberPolicy) (writepath.BulkWrite, error) {
	pair, err := kvjson.DecodePair(decoder, members.CheckMember)
	if errors.Is(err, kvjson.ErrMetadataTooLong) {
		err = apierror.Invalidf("metadata_too_long", "%v; the limit is %d", err, limits.MaxMetadataSize)
	}
	attributes := writepath.Attributes{Metadata: pair.Metadata, TTLSeconds: pair.TTLSeconds, ExpiresAt: pair.ExpiresAt}
	return writepath.BulkWrite{Key: pair.Key, Value: pair.Value, Attributes: attributes}, err
}

func decodeDelete(decoder *jsontext.Decoder, _ *kvjson.MemberPolicy) (writepath.BulkWrite, error) {
	key, err := decoder.ReadValue()
	if err == nil {
		key, err = kvjson.DecodeString("key", key)
	}
	return writepath.BulkWrite{Key: key, IsDelete: true}, err
}

func (r *request) putMany() error {
	writer, err := r.operation.OpenWriter(inflight.ActionWrite)
	if err != nil {
		return err
	}
	if err := writer.CheckQuota(writepath.Options{}); err != nil {
		return err
	}
	return r.writeMany(writer, decodePut)
}

func (r *request) deleteMany() error {
	writer, err := r.operation.OpenWriter(inflight.ActionDelete)
	if err != nil {
		return err
	}
	return r.writeMany(writer, decodeDelete)
}

// writeDecoder decodes the next element of an array.
type writeDecoder func(*jsontext.Decoder, *kvjson.MemberPolicy) (writepath.BulkWrite, error)

// writeMany answers a partial failure with an error status, because wrangler ignores unsuccessful_keys.
func (r *request) writeMany(writer *writepath.Writer, decode writeDecoder) error {
	var writes []writepath.BulkWrite
	var members kvjson.MemberPolicy
	err := r.decodeBody(maxBulkBodyBytes, func(text []byte) (err error) {
		writes, err = decodeWrites(text, decode, &members)
		return err
	})
	if err != nil {
		return err
	}
	result := bulkWriteResult{SuccessfulKeyCount: len(writes), UnsuccessfulKeys: []string{}}
	writes = dropSupersededWrites(writes)
	attempt := r.attempt
	for index := range writes {
		writes[index].Attempt = attempt
	}
	// The body's memory is free again, so another request can be read while this one waits for its commits.
	if err := r.operation.ResizeReservation(countHeldBytes(writes)); err != nil {
		return err
	}
	if err = writer.WriteMany(writes); err == nil {
		var notices []errorInfo
		for _, name := range members.IgnoredNames {
			notices = append(notices, errorInfo{codeGeneric, kvjson.FormatIgnoredName(name)})
		}
		return writeSuccess(r.Exchange, result, nil, notices...)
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

func countHeldBytes(writes []writepath.BulkWrite) (byteCount int) {
	for _, write := range writes {
		byteCount += writeOverheadBytes + cap(write.Key) + cap(write.Value) + len(write.Attributes.Metadata)
	}
	return byteCount
}

// decodeWrites validates every element, so that an invalid request changes nothing. The result does not refer to text.
func decodeWrites(text []byte, decode writeDecoder, members *kvjson.MemberPolicy) (writes []writepath.BulkWrite, err error) {
	decoder := kvjson.NewDecoder(bytes.NewBuffer(text))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return nil, errors.New("expected a JSON array")
	}
	for decoder.PeekKind() != ']' {
		if len(writes) == maxBulkWriteCount {
			return nil, apierror.Invalidf("too_many_keys", "the request has more than %d keys, which is the limit", maxBulkWriteCount)
		}
		write, err := decode(decoder, members)
		if err != nil {
			return nil, fmt.Errorf("element %d: %w", len(writes), err)
		}
		if err := write.Validate(); err != nil {
			failure := apierror.Classify(err)
			return nil, apierror.Errorf(failure.Kind, failure.Code, "element %d: %s", len(writes), failure.Message)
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
func dropSupersededWrites(writes []writepath.BulkWrite) []writepath.BulkWrite {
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
