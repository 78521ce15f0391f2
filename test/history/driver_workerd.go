package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
)

// WorkerdDriver speaks the protocol of workerd's KV binding, which an edge process serves.
type WorkerdDriver struct{}

// HasVersions implements Driver.
func (WorkerdDriver) HasVersions() bool { return false }

// EncodeRequest implements Driver.
func (WorkerdDriver) EncodeRequest(request *Request, value []byte) HTTPRequest {
	if request.Kind == KindList {
		query := url.Values{"prefix": {request.Prefix}, "key_count_limit": {strconv.Itoa(request.Limit)}}
		if request.Cursor != "" {
			query.Set("cursor", request.Cursor)
		}
		return HTTPRequest{Method: http.MethodGet, Target: "/?" + query.Encode()}
	}
	encoded := HTTPRequest{getHTTPMethod(request.Kind), "/" + url.PathEscape(request.Key) + "?urlencoded=true", http.Header{}, value}
	if request.Kind == KindPut {
		encoded.Header.Set("CF-KV-Metadata", formatMetadata(request.Hash))
	}
	if request.TTLSeconds != 0 {
		encoded.Target += "&expiration_ttl=" + strconv.Itoa(request.TTLSeconds)
	}
	if request.CacheTTLSeconds != 0 {
		encoded.Target += "&cache_ttl=" + strconv.Itoa(request.CacheTTLSeconds)
	}
	return encoded
}

// DecodeReply implements Driver.
func (WorkerdDriver) DecodeReply(request *Request, header http.Header, body []byte, reply *Reply) error {
	var decoded metadata
	switch request.Kind {
	case KindGet:
		err := json.Unmarshal([]byte(header.Get("CF-KV-Metadata")), &decoded)
		reply.ValueHash, reply.ReportedHash = SumValue(body), decoded.Hash
		return err
	case KindList:
		var page struct {
			Keys       []struct{ Name, Metadata string }
			Cursor     string
			IsComplete bool `json:"list_complete"`
		}
		if err := json.Unmarshal(body, &page); err != nil || page.IsComplete != (page.Cursor == "") {
			return fmt.Errorf("list reply %.200q is not a page with either a cursor or list_complete=true", body)
		}
		reply.Cursor = page.Cursor
		for _, key := range page.Keys {
			if err := json.Unmarshal([]byte(key.Metadata), &decoded); err != nil {
				return fmt.Errorf("metadata of key %q: %w", key.Name, err)
			}
			reply.Entries = append(reply.Entries, &Entry{Key: key.Name, Hash: decoded.Hash})
		}
	}
	return nil
}
