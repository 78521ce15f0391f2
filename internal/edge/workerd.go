package edge

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/transport"
)

// workerd's kvNamespace binding speaks an internal protocol, which docs/design/edge.md describes.
const (
	workerdMetadataHeader = "Cf-Kv-Metadata"
	workerdBulkGetPath    = "/bulk/get"
	// workerdMarkerHeader is in every request of the binding.
	workerdMarkerHeader = "Cf-Kv-Flprod-405"
)

var workerdProtocol = protocol{serveWorkerd, writeWorkerdError}

func serveWorkerd(c *call) error {
	if err := c.admit(); err != nil {
		return err
	}
	switch {
	case c.IsPost() && string(c.path) == workerdBulkGetPath:
		return serveWorkerdBulkGet(c)
	case c.IsGet() && string(c.path) == "/":
		return serveWorkerdList(c)
	case bytes.LastIndexByte(c.path, '/') != 0:
		return apierror.Invalidf("path_unknown", "path %.200q is not part of workerd's protocol; the native API is at --api-listen", c.path)
	}
	key, err := httpio.DecodeKey(c.path[1:])
	if err := cmp.Or(err, limits.ValidateKey(key)); err != nil {
		return err
	}
	switch {
	case c.IsGet():
		return serveWorkerdGet(c, string(key))
	case c.IsPut():
		return serveWorkerdPut(c, string(key))
	case c.IsDelete():
		if _, err := c.parseQuery("urlencoded"); err != nil {
			return err
		}
		_, err := c.sendWrite(string(key), &transport.Request{Method: http.MethodDelete, Target: buildKeyTarget(string(key))})
		return err
	}
	return apierror.Errorf(apierror.KindMethodUnsupported, "method_not_allowed", "method is %.20q; expected GET, PUT or DELETE", c.Method())
}

// writeWorkerdError puts the message into the status line, because a Worker sees nothing else. workerd drops a
// reason that is not printable ASCII, and a line break in a key would start a header.
func writeWorkerdError(exchange *fasthttp.RequestCtx, err error) {
	status, failure := describeFailure(err)
	if status == http.StatusNotFound || status == http.StatusGone { // workerd would report an absent key.
		status = http.StatusBadGateway
	}
	setFailureStatus(exchange, status)
	exchange.Response.Header.SetStatusMessage(httpio.AppendASCIIJSON(nil, []byte(failure.Message)))
}

func serveWorkerdGet(c *call, key string) error {
	var maxAge time.Duration
	if string(c.query) != "urlencoded=true" {
		query, err := c.parseQuery("urlencoded", "cache_ttl")
		if err != nil {
			return err
		}
		if maxAge, err = httpio.ParseCacheTTL(query.Get("cache_ttl")); err != nil {
			return err
		}
	}
	item, origin, err := c.getItem(key, maxAge)
	if err != nil {
		return err
	}
	if maxAge > 0 {
		c.Response.Header.Set("CF-Cache-Status", string(origin))
	}
	if item.Version == 0 {
		c.SetStatusCode(http.StatusNotFound)
	} else if item.Metadata != "" {
		c.Response.Header.Set(workerdMetadataHeader, item.Metadata)
	}
	c.Response.SetBodyRaw(item.Value)
	return nil
}

func serveWorkerdPut(c *call, key string) error {
	query, err := c.parseQuery("urlencoded", "expiration", "expiration_ttl")
	ttlSeconds, ttlErr := httpio.ParsePositive(query, "expiration_ttl", 0)
	expiresAt, expiresAtErr := httpio.ParsePositive(query, "expiration", 0)
	if err := cmp.Or(err, ttlErr, expiresAtErr); err != nil {
		return err
	}
	request := &transport.Request{Method: http.MethodPut, Target: buildKeyTarget(key)}
	if ttlSeconds != 0 { // Workers KV also prefers it.
		request.Target += "&ttl=" + strconv.FormatInt(ttlSeconds, 10)
	} else if expiresAt != 0 {
		request.Target += "&expires_at=" + strconv.FormatInt(expiresAt, 10)
	}
	if metadata := c.Request.Header.Peek(workerdMetadataHeader); len(metadata) > 0 {
		encoded, err := client.EncodeMetadata(metadata)
		if err != nil {
			return apierror.Invalidf("metadata_invalid", "%v", err)
		}
		request.Header.Set("X-Metadata", encoded)
	}
	_, err = c.sendWrite(key, request)
	return err
}

// workerdListEntry has the metadata as a string, which workerd parses.
type workerdListEntry struct {
	Name       string `json:"name"`
	Expiration int64  `json:"expiration,omitzero"`
	Metadata   string `json:"metadata,omitempty"`
}

type workerdListPage struct {
	Keys       []workerdListEntry `json:"keys"`
	IsComplete bool               `json:"list_complete"`
	Cursor     string             `json:"cursor,omitempty"`
}

func serveWorkerdList(c *call) error {
	query, err := c.parseQuery("prefix", "cursor", "key_count_limit")
	if err != nil {
		return err
	}
	parameters := url.Values{"prefix": query["prefix"], "cursor": query["cursor"], "limit": query["key_count_limit"]}
	response, err := c.sendRead(&transport.Request{Method: http.MethodGet, Target: listPath + "?" + parameters.Encode()})
	if err != nil {
		return err
	}
	var page client.Page
	if err := json.Unmarshal(response.Body, &page, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)); err != nil {
		return fmt.Errorf("decode the gateway's list: %w", err)
	}
	converted := workerdListPage{make([]workerdListEntry, len(page.Entries)), page.Cursor == "", page.Cursor}
	for index, entry := range page.Entries {
		converted.Keys[index] = workerdListEntry{Name: entry.Key, Expiration: entry.ExpiresAt}
		if string(entry.Metadata) != "null" {
			converted.Keys[index].Metadata = string(entry.Metadata)
		}
	}
	encoded, err := json.Marshal(converted)
	c.SetContentType(httpio.JSONContentType)
	c.Response.SetBodyRaw(encoded)
	return err
}
