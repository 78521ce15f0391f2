package history

import (
	"encoding/json"
	"fmt"
	"net/http"
)

type atomicCheck struct {
	Key     string `json:"key"`
	Version any    `json:"version"`
}

type atomicPut struct {
	Key         string   `json:"key"`
	Value       []byte   `json:"value"`
	IsBase64    bool     `json:"base64"`
	ContentType string   `json:"content_type,omitzero"`
	Metadata    metadata `json:"metadata,omitzero"`
}

// encodeAtomicWrite puts or deletes a key and its mirrors.
func encodeAtomicWrite(request *Request, value []byte) HTTPRequest {
	var content struct {
		Checks  []atomicCheck `json:"checks,omitzero"`
		Puts    []atomicPut   `json:"puts,omitzero"`
		Deletes []string      `json:"deletes,omitzero"`
	}
	if checked := formatMirror(request.Key, request.MirrorIndex); request.IfAbsent {
		content.Checks = []atomicCheck{{checked, nil}}
	} else if request.IfMatchVersion != 0 {
		content.Checks = []atomicCheck{{checked, fmt.Sprint(request.IfMatchVersion)}}
	}
	for index := range 1 + mirrorCount {
		put := atomicPut{Key: formatMirror(request.Key, index), Value: value, IsBase64: true}
		if hasAttributes(request.Hash) {
			put.ContentType, put.Metadata.Hash = formatContentType(request.Hash), request.Hash
		}
		if request.Kind == KindPut {
			content.Puts = append(content.Puts, put)
		} else {
			content.Deletes = append(content.Deletes, put.Key)
		}
	}
	body, _ := json.Marshal(content) // These types cannot fail.
	encoded := HTTPRequest{http.MethodPost, "/v1/atomic", http.Header{"Content-Type": {"application/json"}}, body}
	if request.IdempotencyKey != "" {
		encoded.Header.Set("Idempotency-Key", request.IdempotencyKey)
	}
	return encoded
}
