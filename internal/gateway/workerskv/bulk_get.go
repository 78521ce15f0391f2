package workerskv

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/ascii"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

const (
	maxBulkGetCount = 100
	// MaxBulkGetBodyBytes lets every byte of a key be written as a six-byte escape.
	MaxBulkGetBodyBytes = maxBulkGetCount*(6*limits.MaxKeySize+16) + 1024
)

// BulkGetQuery is the body of a bulk get, in this API and in workerd's protocol.
type BulkGetQuery struct {
	Keys         []string `json:"keys"`
	Type         string   `json:"type"`
	WithMetadata bool     `json:"withMetadata"`
}

func (r *request) getMany() error {
	var query BulkGetQuery
	err := r.decodeBody(MaxBulkGetBodyBytes, func(text []byte) error { return json.Unmarshal(text, &query, json.RejectUnknownMembers(true)) })
	if err != nil {
		return err
	}
	keys, err := query.ListDistinctKeys()
	if err != nil {
		return err
	}
	items, encodedSizes, err := r.loadItems(keys, query.getEncoding())
	if err != nil {
		return err
	}
	for index, item := range items {
		if encodedSizes[index] > len(item.Value) {
			items[index].Value = escapeText(item.Value, encodedSizes[index])
		}
	}
	r.SetContentType(httpio.JSONContentType)
	r.SetBodyParts(query.buildResponse(keys, items).finish())
	return nil
}

// loadItems returns the values with the memory for their encodings reserved. Escapes can need more than is free. A
// request must not wait while it holds memory, so it then starts again, and waits for all of it at once.
func (r *request) loadItems(keys [][]byte, encoding *valueEncoding) ([]readpath.BulkItem, []int, error) {
	for minReservation := 0; ; {
		items, err := r.operation.Reader.GetMany(keys, body.MaxSize, minReservation)
		if err != nil {
			return nil, nil, err
		}
		encodedSizes, memorySize := make([]int, len(items)), 0
		for index, item := range items {
			r.operation.PrepareToProcess(memorySize/2 + len(item.Value))
			size, ok := encoding.getSize(item.Value)
			if item.Head != nil && !ok {
				return nil, nil, apierror.Invalidf(encoding.failureCode, encoding.failureFormat, keys[index])
			}
			keySize, _ := getEscapedSize(keys[index])
			encodedSizes[index] = size
			memorySize += len(item.Value) + size + keySize + len(item.Head.GetMetadata())
		}
		r.operation.PrepareToProcess(memorySize / 2)
		if err := r.operation.ResizeReservation(memorySize); err == nil || minReservation > 0 {
			return items, encodedSizes, err
		}
		minReservation = memorySize
	}
}

// ListDistinctKeys checks the query.
func (q *BulkGetQuery) ListDistinctKeys() (keys [][]byte, err error) {
	switch {
	case q.Type != "" && q.Type != "text" && q.Type != "json":
		return nil, apierror.Invalidf("type_invalid", `type is %.100q; expected "text" or "json"`, q.Type)
	case len(q.Keys) == 0:
		return nil, apierror.Invalidf("keys_empty", "keys is empty; expected 1 to %d keys", maxBulkGetCount)
	case len(q.Keys) > maxBulkGetCount:
		return nil, apierror.Invalidf("too_many_keys", "keys has %d elements; the limit is %d", len(q.Keys), maxBulkGetCount)
	}
	for index, name := range q.Keys {
		if slices.Contains(q.Keys[:index], name) {
			continue
		}
		keys = append(keys, []byte(name))
		if err := limits.ValidateKey(keys[len(keys)-1]); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

type valueEncoding struct {
	// getSize returns false if the value has no encoding, and more than its length if it needs escapeText.
	getSize   func(value []byte) (encodedSize int, ok bool)
	delimiter string
	// failureCode and failureFormat, which takes the key, describe a value that getSize refuses.
	failureCode, failureFormat string
}

var (
	textEncoding = valueEncoding{getEscapedSize, `"`, "value_not_text", "the value of key %q is not UTF-8; get it by itself"}
	jsonEncoding = valueEncoding{checkJSON, "", "value_not_json", `type is "json", but the value of key %q is not JSON`}
)

// getEscapedSize returns the size of value as a JSON string, without the quotes.
func getEscapedSize(value []byte) (int, bool) {
	size := len(value) + bytes.Count(value, []byte(`"`)) + bytes.Count(value, []byte(`\`))
	if ascii.ValidPrint(value) {
		return size, true
	}
	for _, character := range value {
		switch {
		case character >= ' ':
		case character >= '\b' && character <= '\r' && character != '\v':
			size += len(`\n`) - 1
		default:
			size += len(`\u0000`) - 1
		}
	}
	// Replacement characters for invalid UTF-8 would return a value that was never stored.
	return size, utf8.Valid(value)
}

// escapeText takes a value and its size from getEscapedSize.
func escapeText(value []byte, size int) []byte {
	quoted, _ := jsontext.AppendQuote(make([]byte, 0, size+len(`""`)), value) // It fails only for invalid UTF-8.
	return quoted[1 : len(quoted)-1]
}

func checkJSON(value []byte) (int, bool) {
	return len(value), jsontext.Value(value).IsValid(jsontext.AllowDuplicateNames(true))
}

func (q *BulkGetQuery) getEncoding() *valueEncoding {
	if q.Type == "json" {
		return &jsonEncoding
	}
	return &textEncoding
}

// EncodeValue returns the parts of value's JSON. It calls reserveMemory before it makes a copy with escapes.
func (q *BulkGetQuery) EncodeValue(key, value []byte, reserveMemory func(byteCount int64) error) ([][]byte, error) {
	encoding := q.getEncoding()
	size, ok := encoding.getSize(value)
	if !ok {
		return nil, apierror.Invalidf(encoding.failureCode, encoding.failureFormat, key)
	}
	if size > len(value) {
		if err := reserveMemory(int64(size)); err != nil {
			return nil, err
		}
		value = escapeText(value, size)
	}
	return [][]byte{[]byte(encoding.delimiter), value, []byte(encoding.delimiter)}, nil
}

// buildResponse takes items with encoded values.
func (q *BulkGetQuery) buildResponse(keys [][]byte, items []readpath.BulkItem) *segmentedBody {
	response := &segmentedBody{tail: []byte(successPrefix + `{"values":{`)}
	for index, item := range items {
		if index > 0 {
			response.tail = append(response.tail, ',')
		}
		response.tail = append(httpio.AppendJSONString(response.tail, keys[index]), ':')
		q.appendItem(response, item)
	}
	response.tail = append(response.tail, "}}}"...)
	return response
}

func (q *BulkGetQuery) appendItem(response *segmentedBody, item readpath.BulkItem) {
	if item.Head == nil {
		response.tail = append(response.tail, "null"...)
		return
	}
	if q.WithMetadata {
		response.tail = httpio.AppendJSONOrNull(append(response.tail, `{"metadata":`...), item.Head.Metadata)
		response.tail = append(appendExpiration(response.tail, item.Head.ExpiresAtMs), `,"value":`...)
	}
	delimiter := q.getEncoding().delimiter
	response.tail = append(response.tail, delimiter...)
	response.appendVerbatim(item.Value)
	response.tail = append(response.tail, delimiter...)
	if q.WithMetadata {
		response.tail = append(response.tail, '}')
	}
}
