package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
)

// WorkersDriver speaks the Workers KV REST API under /client/v4.
type WorkersDriver struct{}

// HasVersions implements Driver.
func (WorkersDriver) HasVersions() bool { return false }

// EncodeRequest implements Driver.
func (WorkersDriver) EncodeRequest(request *Request) HTTPRequest {
	namespace := "/client/v4/accounts/history/storage/kv/namespaces/" + url.PathEscape(request.Tenant)
	if request.Kind == KindList {
		return HTTPRequest{Method: http.MethodGet, Target: namespace + "/keys?" + encodeListQuery(request)}
	}
	encoded := HTTPRequest{Method: getHTTPMethod(request.Kind), Target: namespace + "/values/" + url.PathEscape(request.Key)}
	if request.TTLSeconds != 0 {
		encoded.Target += "?expiration_ttl=" + strconv.Itoa(request.TTLSeconds)
	}
	return encoded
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
		Name string `json:"name"`
	}
	if err := json.Unmarshal(envelope.Result, &keys); err != nil {
		return fmt.Errorf("list result %.200q: %w", envelope.Result, err)
	}
	reply.Cursor = envelope.ResultInfo.Cursor
	for _, key := range keys {
		reply.Entries = append(reply.Entries, &Entry{Key: key.Name})
	}
	return nil
}
