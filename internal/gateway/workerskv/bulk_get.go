package workerskv

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/ascii"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/platform/buffer"
)

const (
	maxBulkGetCount = 100
	// Every byte of a key may be written as a six-byte escape.
	maxBulkGetBodyBytes = maxBulkGetCount*(6*gateway.MaxKeySize+16) + 1024
)

type bulkGetRequest struct {
	Keys         []string `json:"keys"`
	Type         string   `json:"type"`
	WithMetadata bool     `json:"withMetadata"`
}

func (r *request) getMany() error {
	var query bulkGetRequest
	err := r.decodeBody(maxBulkGetBodyBytes, func(text []byte) error { return json.Unmarshal(text, &query) })
	if err != nil {
		return err
	}
	keys, err := query.listDistinctKeys()
	if err != nil {
		return err
	}
	encoding := query.getEncoding()
	items, err := r.operation.GetMany(keys, body.MaxSize)
	if err != nil {
		return err
	}
	valueBytes := 0
	for index, item := range items {
		valueBytes += len(item.Value)
		r.operation.PrepareToProcess(valueBytes)
		encoded, ok := encoding.encode(item.Value)
		if item.Head != nil && !ok {
			return apierror.Invalidf(encoding.failureCode, encoding.failureFormat, keys[index])
		}
		items[index].Value = encoded
	}
	parts := query.buildResponse(keys, items).finish()
	// Escapes can make the response larger than reserved.
	if err := r.operation.ResizeReservation(valueBytes + buffer.CountBytes(parts)); err != nil {
		return err
	}
	r.SetContentType(httpio.JSONContentType)
	r.SetBodyParts(parts)
	return nil
}

func (q *bulkGetRequest) listDistinctKeys() (keys [][]byte, err error) {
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
		if err := gateway.ValidateKey(keys[len(keys)-1]); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

type valueEncoding struct {
	// encode returns false if the value has no encoding.
	encode    func(value []byte) (encoded []byte, ok bool)
	delimiter string
	// failureCode and failureFormat, which takes the key, describe a value that encode refuses.
	failureCode, failureFormat string
}

var (
	textEncoding = valueEncoding{escapeText, `"`, "value_not_text", "the value of key %q is not UTF-8; get it by itself"}
	jsonEncoding = valueEncoding{checkJSON, "", "value_not_json", `type is "json", but the value of key %q is not JSON`}
)

func escapeText(value []byte) ([]byte, bool) {
	if ascii.ValidPrint(value) && bytes.IndexByte(value, '"') < 0 && bytes.IndexByte(value, '\\') < 0 {
		return value, true
	}
	// Replacement characters for invalid UTF-8 would return a value that was never stored.
	quoted, err := jsontext.AppendQuote(nil, value)
	return quoted[1 : len(quoted)-1], err == nil
}

func checkJSON(value []byte) ([]byte, bool) {
	return value, jsontext.Value(value).IsValid(jsontext.AllowDuplicateNames(true))
}

func (q *bulkGetRequest) getEncoding() *valueEncoding {
	if q.Type == "json" {
		return &jsonEncoding
	}
	return &textEncoding
}

// buildResponse takes items with encoded values.
func (q *bulkGetRequest) buildResponse(keys [][]byte, items []gateway.BulkItem) *segmentedBody {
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

func (q *bulkGetRequest) appendItem(response *segmentedBody, item gateway.BulkItem) {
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
