package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/url"
	"strconv"
)

// WorkersDriver speaks the Workers KV REST API under /client/v4.
type WorkersDriver struct{}

// HasVersions implements Driver.
func (WorkersDriver) HasVersions() bool { return false }

// EncodeRequest implements Driver. Writes are divided between the plain, multipart and bulk forms.
func (WorkersDriver) EncodeRequest(request *Request, value []byte) HTTPRequest {
	namespace := "/client/v4/accounts/history/storage/kv/namespaces/" + url.PathEscape(request.Tenant)
	switch {
	case request.Kind == KindList:
		return HTTPRequest{Method: http.MethodGet, Target: namespace + "/keys?" + encodeListQuery(request)}
	case request.Kind == KindDelete && SumValue([]byte(request.Key))[0]%2 == 0:
		return encodeBulk(http.MethodPost, namespace+"/bulk/delete", request.Key)
	case request.Kind == KindPut && request.Hash[0]%3 == 0:
		return encodeBulk(http.MethodPut, namespace+"/bulk", bulkItem{request.Key, value, true, request.TTLSeconds, metadata{request.Hash}})
	}
	encoded := HTTPRequest{Method: getHTTPMethod(request.Kind), Target: namespace + "/values/" + url.PathEscape(request.Key), Body: value}
	if request.TTLSeconds != 0 {
		encoded.Target += "?expiration_ttl=" + strconv.Itoa(request.TTLSeconds)
	}
	if request.Kind == KindPut && request.Hash[0]%3 == 1 {
		encoded.Header, encoded.Body = encodeForm(value, request.Hash)
	}
	return encoded
}

type bulkItem struct {
	Key        string   `json:"key"`
	Value      []byte   `json:"value"`
	IsBase64   bool     `json:"base64"`
	TTLSeconds int      `json:"expiration_ttl,omitzero"`
	Metadata   metadata `json:"metadata"`
}

func encodeBulk(method, target string, item any) HTTPRequest {
	body, _ := json.Marshal([]any{item}) // Strings and bulk items always encode.
	return HTTPRequest{method, target, http.Header{"Content-Type": {"application/json"}}, body}
}

func encodeForm(value []byte, hash Hash) (http.Header, []byte) {
	// Writes to a bytes.Buffer never fail.
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	_ = form.WriteField("metadata", formatMetadata(hash))
	_ = form.WriteField("value", string(value))
	_ = form.Close()
	return http.Header{"Content-Type": {form.FormDataContentType()}}, body.Bytes()
}

// DecodeReply implements Driver.
func (WorkersDriver) DecodeReply(request *Request, _ http.Header, body []byte, reply *Reply) error {
	if request.Kind == KindGet {
		reply.ValueHash = SumValue(body)
		return nil
	}
	var envelope struct {
		Success    bool            `json:"success"`
		Result     json.RawMessage `json:"result"`
		ResultInfo struct {
			Cursor string `json:"cursor"`
		} `json:"result_info"`
	}
	if err := json.Unmarshal(body, &envelope); err != nil || !envelope.Success {
		return fmt.Errorf("%s reply %.200q is not an envelope with success=true", request.Kind, body)
	}
	if request.Kind != KindList {
		return nil
	}
	var keys []struct {
		Name     string   `json:"name"`
		Metadata metadata `json:"metadata"`
	}
	if err := json.Unmarshal(envelope.Result, &keys); err != nil {
		return fmt.Errorf("list result %.200q: %w", envelope.Result, err)
	}
	reply.Cursor = envelope.ResultInfo.Cursor
	for _, key := range keys {
		reply.Entries = append(reply.Entries, &Entry{Key: key.Name, Hash: key.Metadata.Hash})
	}
	return nil
}
