package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// NativeDriver speaks the tenant API under /v1/keys.
type NativeDriver struct{}

// HasVersions implements Driver.
func (NativeDriver) HasVersions() bool { return true }

// EncodeRequest implements Driver.
func (NativeDriver) EncodeRequest(request *Request) HTTPRequest {
	if request.Kind == KindList {
		return HTTPRequest{Method: http.MethodGet, Target: "/v1/keys?" + encodeListQuery(request)}
	}
	encoded := HTTPRequest{getHTTPMethod(request.Kind), "/v1/keys/" + url.PathEscape(request.Key), http.Header{}}
	if request.TTLSeconds != 0 {
		encoded.Target += "?ttl=" + strconv.Itoa(request.TTLSeconds)
	}
	if request.IfMatchVersion != 0 {
		encoded.Header.Set("If-Match", fmt.Sprintf(`"%d"`, request.IfMatchVersion))
	}
	if request.IfAbsent {
		encoded.Header.Set("If-None-Match", "*")
	}
	if request.IdempotencyKey != "" {
		encoded.Header.Set("Idempotency-Key", request.IdempotencyKey)
	}
	return encoded
}

func encodeListQuery(request *Request) string {
	query := url.Values{"prefix": {request.Prefix}, "limit": {strconv.Itoa(request.Limit)}}
	if request.Cursor != "" {
		query.Set("cursor", request.Cursor)
	}
	return query.Encode()
}

type nativeHead struct {
	Key     string `json:"key"`
	Version uint64 `json:"version,string"`
	Hash    Hash   `json:"hash"`
}

// DecodeReply implements Driver.
func (NativeDriver) DecodeReply(request *Request, header http.Header, body []byte, reply *Reply) (err error) {
	switch request.Kind {
	case KindPut:
		var head nativeHead
		if err := json.Unmarshal(body, &head); err != nil {
			return fmt.Errorf("put reply %.200q: %w", body, err)
		}
		if head.Version == 0 || head.Hash == (Hash{}) {
			return fmt.Errorf("put reply %.200q lacks version or hash", body)
		}
		reply.Version, reply.ReportedHash = head.Version, head.Hash
	case KindGet:
		reply.ValueHash = SumValue(body)
		if reply.Version, err = strconv.ParseUint(strings.Trim(header.Get("ETag"), `"`), 10, 64); err != nil {
			return fmt.Errorf("header ETag: %w", err)
		}
		return reply.ReportedHash.UnmarshalText([]byte(header.Get("X-Content-Hash")))
	case KindList:
		var page struct {
			Keys   []nativeHead `json:"keys"`
			Cursor string       `json:"cursor"`
		}
		if err := json.Unmarshal(body, &page); err != nil {
			return fmt.Errorf("list reply %.200q: %w", body, err)
		}
		reply.Cursor = page.Cursor
		for _, head := range page.Keys {
			reply.Entries = append(reply.Entries, &Entry{head.Key, head.Version, head.Hash})
		}
	}
	return nil
}
