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
	// The punctuation and member names of one key in the response, and room for a few escapes.
	entryOverheadBytes = 64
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
	// Escapes can make the response larger than the values, which it no longer needs.
	if err := r.operation.ResizeReservation(cap(response)); err != nil {
		return err
	}
	r.SetContentType(httpio.JSONContentType)
	r.Response.SetBodyRaw(response)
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

func (q *bulkGetRequest) encodeResponse(keys [][]byte, items []gateway.BulkItem) (response []byte, err error) {
	size := len(successPrefix)
	for index, item := range items {
		size += len(keys[index]) + len(item.Value) + len(item.Head.GetMetadata()) + entryOverheadBytes
	}
	response = append(make([]byte, 0, size), successPrefix+`{"values":{`...)
	for index, item := range items {
		if index > 0 {
			response = append(response, ',')
		}
		response = append(httpio.AppendJSONString(response, keys[index]), ':')
		if response, err = q.appendItem(response, keys[index], item); err != nil {
			return nil, err
		}
	}
	return append(response, "}}}"...), nil
}

func (q *bulkGetRequest) appendItem(response, key []byte, item gateway.BulkItem) (_ []byte, err error) {
	if item.Head == nil {
		return append(response, "null"...), nil
	}
	if q.WithMetadata {
		response = httpio.AppendJSONOrNull(append(response, `{"metadata":`...), item.Head.Metadata)
		response = append(appendExpiration(response, item.Head), `,"value":`...)
	}
	if q.Type == "json" {
		if !jsontext.Value(item.Value).IsValid(jsontext.AllowDuplicateNames(true)) {
			return nil, gateway.Invalidf("value_not_json", `type is "json", but the value of key %q is not JSON`, key)
		}
		response = append(response, item.Value...)
	} else if response, err = jsontext.AppendQuote(response, item.Value); err != nil {
		// Replacement characters would return a value that was never stored.
		return nil, gateway.Invalidf("value_not_text", "the value of key %q is not UTF-8; get it by itself", key)
	}
	if q.WithMetadata {
		response = append(response, '}')
	}
	return response, nil
}
