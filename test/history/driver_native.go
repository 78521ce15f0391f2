package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
)

// NativeDriver speaks the tenant API under /v1/keys.
type NativeDriver struct{}

// HasVersions implements Driver.
func (NativeDriver) HasVersions() bool { return true }

// EncodeRequest implements Driver.
func (NativeDriver) EncodeRequest(request *Request, value []byte) HTTPRequest {
	if request.Kind == KindList {
		return HTTPRequest{Method: http.MethodGet, Target: "/v1/keys?" + encodeListQuery(request)}
	}
	if request.IsAtomic {
		return encodeAtomicWrite(request, value)
	}
	encoded := HTTPRequest{getHTTPMethod(request.Kind), "/v1/keys/" + url.PathEscape(formatMirror(request.Key, request.MirrorIndex)), http.Header{}, value}
	if request.Kind == KindPut && hasAttributes(request.Hash) && (request.SourceKey == "" || request.IsByHash) {
		encoded.Header.Set("Content-Type", formatContentType(request.Hash))
		encoded.Header.Set("X-Metadata", formatMetadata(request.Hash))
	}
	switch request.Form {
	case FormHead:
		encoded.Method = http.MethodHead
	case FormSuffix:
		encoded.Header.Set("Range", fmt.Sprintf("bytes=%d-", suffixOffset))
	case FormStream:
		encoded.Body = nil
		if request.Range != "" {
			encoded.Header.Set("Range", request.Range)
		}
	}
	if request.SourceKey != "" {
		encoded.Method, encoded.Body = http.MethodPost, nil
	}
	if query := encodeKeyQuery(request); query != "" {
		encoded.Target += "?" + query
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

func encodeKeyQuery(request *Request) string {
	query := url.Values{}
	if request.TTLSeconds != 0 {
		query.Set("ttl", strconv.Itoa(request.TTLSeconds))
	}
	if request.CacheTTLSeconds != 0 {
		query.Set("cache_ttl", strconv.Itoa(request.CacheTTLSeconds))
	}
	if request.Increment != 0 {
		query.Set("increment", fmt.Sprint(request.Increment))
	}
	if request.AsOf != 0 {
		query.Set("as_of", fmt.Sprint(request.AsOf))
	}
	if request.IsByHash {
		query.Set("from_hash", request.Hash.String())
	} else if request.SourceKey != "" {
		query.Set("from_key", request.SourceKey)
	}
	return query.Encode()
}

// hasAttributes selects the half of the values that are put with metadata and a content type.
func hasAttributes(hash Hash) bool { return hash[0]%2 == 0 }

func formatContentType(hash Hash) string { return fmt.Sprintf("application/x-%.8s", hash) }

// checkAttributes compares a get's headers with those of the put that sent the value of hash.
func checkAttributes(header http.Header, hash Hash) error {
	expected := [2]string{"application/octet-stream", ""}
	if hasAttributes(hash) {
		expected = [2]string{formatContentType(hash), formatMetadata(hash)}
	}
	if actual := [2]string{header.Get("Content-Type"), header.Get("X-Metadata")}; actual != expected {
		return fmt.Errorf("headers Content-Type and X-Metadata are %q, expected %q", actual, expected)
	}
	return nil
}

func encodeListQuery(request *Request) string {
	query := url.Values{"prefix": {request.Prefix}, "limit": {strconv.Itoa(request.Limit)}}
	if request.Cursor != "" {
		query.Set("cursor", request.Cursor)
	}
	for name, value := range map[string]any{
		"as_of": request.AsOf, "start": request.Start, "end": request.End, "reverse": request.IsReverse, "values": request.HasValues,
	} {
		if !reflect.ValueOf(value).IsZero() {
			query.Set(name, fmt.Sprint(value))
		}
	}
	return query.Encode()
}

type nativeHead struct {
	Key      string   `json:"key"`
	Version  uint64   `json:"version,string"`
	Hash     Hash     `json:"hash"`
	Metadata metadata `json:"metadata"`
	Size     int      `json:"size"`
	Value    []byte   `json:"value"`
}

// checkValue takes an entry of a list with values.
func (h nativeHead) checkValue() error {
	const maxListedValueSize = 32 << 10
	if h.Size <= maxListedValueSize && SumValue(h.Value) != h.Hash {
		return fmt.Errorf("key %q is listed with %d bytes of hash %s, expected %s", h.Key, len(h.Value), SumValue(h.Value), h.Hash)
	}
	return nil
}

func (h nativeHead) checkMetadata() error {
	var expected metadata
	if hasAttributes(h.Hash) && !isCounter(h.Key) {
		expected.Hash = h.Hash
	}
	if h.Metadata != expected {
		return fmt.Errorf("key %q is listed with metadata %v, expected %v", h.Key, h.Metadata, expected)
	}
	return nil
}

// DecodeReply implements Driver.
func (NativeDriver) DecodeReply(request *Request, header http.Header, body []byte, reply *Reply) (err error) {
	switch request.Kind {
	case KindIncrement:
		var result struct {
			Value   int64  `json:"value"`
			Version uint64 `json:"version,string"`
		}
		err = json.Unmarshal(body, &result)
		reply.Number, reply.Version = result.Value, result.Version
		return err
	case KindPut, KindRenew:
		var head nativeHead
		if err := json.Unmarshal(body, &head); err != nil {
			return fmt.Errorf("put reply %.200q: %w", body, err)
		}
		if isUpload := request.Kind == KindPut && request.SourceKey == "" && !request.IsAtomic; head.Version == 0 || (isUpload && head.Hash == Hash{}) {
			return fmt.Errorf("put reply %.200q lacks version or hash", body)
		}
		reply.Version, reply.ReportedHash = head.Version, head.Hash
	case KindGet:
		reply.ValueHash, reply.HasExpiry = SumValue(body), header.Get("X-Expires-At") != ""
		if reply.Version, err = strconv.ParseUint(strings.Trim(header.Get("ETag"), `"`), 10, 64); err != nil {
			return fmt.Errorf("header ETag: %w", err)
		}
		if err := reply.ReportedHash.UnmarshalText([]byte(header.Get("X-Content-Hash"))); err != nil {
			return err
		}
		if request.Form == FormSuffix {
			reply.RangeHash = reply.ValueHash
		}
		if request.Form != "" {
			reply.ValueHash = reply.ReportedHash
		}
		if isCounter(request.Key) {
			reply.Number, err = strconv.ParseInt(string(body), 10, 64)
			return err
		}
		return checkAttributes(header, reply.ReportedHash)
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
			if err := head.checkMetadata(); err != nil {
				return err
			}
			if err := head.checkValue(); err != nil && request.HasValues {
				return err
			}
			reply.Entries = append(reply.Entries, &Entry{head.Key, head.Version, head.Hash})
		}
	}
	return nil
}
