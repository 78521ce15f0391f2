package workerskv

import (
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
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
	err := r.decodeBody(maxBulkGetBodyBytes, func(decoder *jsontext.Decoder) error { return json.UnmarshalDecode(decoder, &query) })
	if err != nil {
		return err
	}
	keys, err := query.listDistinctKeys()
	if err != nil {
		return err
	}
	items, err := r.operation.GetMany(keys, body.MaxSize)
	if err != nil {
		return err
	}
	response, err := query.encodeResponse(keys, items)
	if err != nil {
		return err
	}
	// The response holds all that is still needed of the values. Escapes can make it larger than reserved.
	size := response.finish()
	if err := r.operation.ResizeReservation(size); err != nil {
		return err
	}
	r.SetContentType(httpio.JSONContentType)
	r.Response.SetBodyStream(response, size)
	return nil
}

func (q *bulkGetRequest) listDistinctKeys() (keys [][]byte, err error) {
	switch {
	case q.Type != "" && q.Type != "text" && q.Type != "json":
		return nil, gateway.Invalidf("type_invalid", `type is %.100q; expected "text" or "json"`, q.Type)
	case len(q.Keys) == 0:
		return nil, gateway.Invalidf("keys_empty", "keys is empty; expected 1 to %d keys", maxBulkGetCount)
	case len(q.Keys) > maxBulkGetCount:
		return nil, gateway.Invalidf("too_many_keys", "keys has %d elements; the limit is %d", len(q.Keys), maxBulkGetCount)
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

func (q *bulkGetRequest) encodeResponse(keys [][]byte, items []gateway.BulkItem) (*segmentedBody, error) {
	response := &segmentedBody{tail: []byte(successPrefix + `{"values":{`)}
	for index, item := range items {
		if index > 0 {
			response.tail = append(response.tail, ',')
		}
		response.tail = append(httpio.AppendJSONString(response.tail, keys[index]), ':')
		if err := q.appendItem(response, keys[index], item); err != nil {
			return nil, err
		}
	}
	response.tail = append(response.tail, "}}}"...)
	return response, nil
}

func (q *bulkGetRequest) appendItem(response *segmentedBody, key []byte, item gateway.BulkItem) error {
	if item.Head == nil {
		response.tail = append(response.tail, "null"...)
		return nil
	}
	if q.WithMetadata {
		response.tail = httpio.AppendJSONOrNull(append(response.tail, `{"metadata":`...), item.Head.Metadata)
		response.tail = append(appendExpiration(response.tail, item.Head), `,"value":`...)
	}
	if q.Type == "json" {
		if !jsontext.Value(item.Value).IsValid(jsontext.AllowDuplicateNames(true)) {
			return gateway.Invalidf("value_not_json", `type is "json", but the value of key %q is not JSON`, key)
		}
		response.appendVerbatim(item.Value)
	} else if err := response.appendString(item.Value); err != nil {
		// Replacement characters would return a value that was never stored.
		return gateway.Invalidf("value_not_text", "the value of key %q is not UTF-8; get it by itself", key)
	}
	if q.WithMetadata {
		response.tail = append(response.tail, '}')
	}
	return nil
}
