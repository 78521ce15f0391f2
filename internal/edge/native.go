package edge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/encoding/atomicjson"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpapi"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/transport"
)

const (
	keyPathPrefix = "/v1/keys/"
	keyQueryPath  = "/v1/key"
	listPath      = "/v1/keys"
	changesPath   = "/v1/changes"
	tokensPath    = "/v1/tokens"
)

var (
	nativeProtocol = protocol{serveNative, writeNativeError}

	// keylessPaths are the other tenant routes. No admin route is among them, whatever the token.
	keylessPaths = []string{listPath, changesPath, tokensPath, atomicjson.Path, "/v1/usage", "/v1/versions"}

	// A get with one of uncachedHeaders goes to a gateway as it is.
	uncachedHeaders = []string{"If-Match", "If-None-Match", "Range", "Origin", attribute.CachedHashHeader, attribute.RenewConfirmationHeader, "X-Server-Timing"}

	// hopHeaders concern one connection, or are set by the edge process.
	hopHeaders = []string{
		"Host", "Connection", "Keep-Alive", "Upgrade", "Te", "Trailer", "Transfer-Encoding", "Content-Length", "Expect", "Date",
		"Accept-Encoding", "Authorization", httpio.TimeoutHeader, "X-Renew-Affinity", "X-Affinity",
	}
)

func serveNative(c *call) error {
	if len(c.Request.Header.Peek(workerdMarkerHeader)) > 0 { // The key healthz would otherwise have a value.
		writeWorkerdError(c.RequestCtx, apierror.Invalidf("path_unknown", "this is the address of --api-listen; bind workerd to that of --listen"))
		return nil
	}
	setCommonHeaders(&c.Response.Header)
	switch string(c.path) {
	case "/healthz":
		c.Success(httpio.JSONContentType, []byte(`{"status":"ok"}`+"\n"))
		return nil
	case "/metrics":
		c.server.metrics.serve(c.RequestCtx)
		return nil
	}
	if err := c.moveQueryToken(); err != nil {
		return err
	}
	// The gateway refuses it too, because the rest would name another key.
	if target := c.Request.Header.RequestURI(); bytes.IndexByte(target, '#') >= 0 {
		return apierror.Invalidf("key_invalid", "the request target %.200q contains #; write it as %%23", target)
	}
	query, err := c.parseQuery()
	if err != nil {
		return err
	}
	key, err := parseNativeKey(c.path, query)
	if err := cmp.Or(err, c.admit()); err != nil {
		return err
	}
	if text := c.Request.Header.Peek(httpio.TimeoutHeader); len(text) > 0 {
		milliseconds, err := strconv.ParseUint(string(text), 10, 32) // A larger number yields the maximum.
		if errors.Is(err, strconv.ErrSyntax) {
			return apierror.Invalidf("timeout_invalid", "%s is %.100q; expected a whole number of milliseconds", httpio.TimeoutHeader, text)
		}
		ctx, cancel := context.WithTimeout(c.ctx, time.Duration(milliseconds)*time.Millisecond)
		defer cancel()
		c.ctx = ctx
	}
	if c.IsGet() || c.IsHead() {
		return serveNativeRead(c, key, query)
	}
	request := buildForwardedRequest(c, string(c.Request.Header.RequestURI()))
	if c.IsOptions() || string(c.path) == tokensPath {
		return serveWithoutEffect(c, request)
	}
	// A gateway ignores the form type of a copy without a deadline, but this process is about to add one.
	if c.IsPost() && !request.Header.Has(httpio.DeadlineHeader) && httpapi.IsFormType(request.Header.Get("Content-Type")) {
		request.Header.Remove("Content-Type")
	}
	response, err := c.sendWrite(key, request)
	if err == nil {
		copyResponse(c.RequestCtx, response)
	}
	return err
}

// moveQueryToken is that of a gateway.
func (c *call) moveQueryToken() error {
	header := &c.Request.Header
	authorization, rest, err := httpio.CutQueryToken(c.query, func() bool { return len(header.Peek(fasthttp.HeaderAuthorization)) > 0 })
	if authorization != nil {
		c.path, c.query = bytes.Clone(c.path), rest
		header.SetRequestURI(string(c.path) + "?" + string(rest))
		header.SetBytesV(fasthttp.HeaderAuthorization, authorization)
	}
	return err
}

// serveWithoutEffect forwards a request that is no get, and changes no key. A preflight never has X-Tenant-Id, so no
// page gets to use the edge token.
func serveWithoutEffect(c *call, request *transport.Request) (err error) {
	if request.Body, err = c.readBody(); err != nil {
		return err
	}
	request.IsIdempotent = true
	response, err := c.session.send(c.ctx, request)
	if err == nil {
		copyResponse(c.RequestCtx, response)
	}
	return err
}

// parseNativeKey returns an empty key for a route that has none.
func parseNativeKey(path []byte, query url.Values) (string, error) {
	key := []byte(query.Get("key"))
	switch encoded, hasKeyInPath := bytes.CutPrefix(path, []byte(keyPathPrefix)); {
	case hasKeyInPath:
		var err error
		if key, err = httpio.DecodeKey(encoded); err != nil {
			return "", err
		}
	case slices.Contains(keylessPaths, string(path)):
		return "", nil
	case string(path) != keyQueryPath: // Our clients then send the requests of a batch or a stream one by one.
		return "", apierror.Invalidf("path_unknown", "path %.200q is not among the tenant routes that an edge process serves", path)
	}
	return string(key), limits.ValidateKey(key)
}

func serveNativeRead(c *call, key string, query url.Values) error {
	maxAge, err := httpio.ParseCacheTTL(query.Get("cache_ttl"))
	if err != nil {
		return err
	}
	if key != "" {
		query.Del("cache_ttl") // A linearizable answer is within any bound.
	}
	hasHeader := func(name string) bool { return len(c.Request.Header.Peek(name)) > 0 }
	isPlain := len(query) == 0 || len(query) == 1 && string(c.path) == keyQueryPath
	if key != "" && isPlain && c.IsGet() && !slices.ContainsFunc(uncachedHeaders, hasHeader) && (maxAge > 0 || !hasHeader("X-Renew-Deadline")) {
		return serveNativeGet(c, key, maxAge)
	}
	target := string(c.path)
	if len(query) > 0 {
		target += "?" + query.Encode()
	}
	request := buildForwardedRequest(c, target)
	if seconds, _ := strconv.ParseUint(query.Get("wait"), 10, 32); seconds > 0 { // The gateway refuses an invalid one.
		if err := c.takeSlots(c.server.waitSlots, &c.slots[1], 1); err != nil {
			return err
		}
		c.slots[0].Release()
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		defer context.AfterFunc(c.server.stopping, cancel)()
		c.ctx, request.Wait = ctx, min(time.Duration(seconds)*time.Second, client.MaxWait)
	}
	if query.Has("as_of") {
		key = "" // The reply shows nothing about the current version.
	}
	response, err := forwardRead(c, key, request)
	if err == nil {
		copyResponse(c.RequestCtx, response)
	}
	return err
}

// forwardRead tells the cache what the reply shows of key, so that no later get goes back behind it.
func forwardRead(c *call, key string, request *transport.Request) (*transport.Response, error) {
	if key == "" {
		return c.sendRead(request)
	}
	request.Header.Set(attribute.RenewConfirmationHeader, "1")
	request.Decode = func(response *transport.Response) error {
		if request.Method == http.MethodGet && response.StatusCode == http.StatusOK {
			return verifyValue(response.Body, response.Header.Get(contentHashHeader))
		}
		return nil
	}
	sentAt := c.server.readClock()
	response, err := c.sendRead(request)
	reply := cmp.Or(response, transport.FindResponse(err))
	switch {
	case err == nil || isKeyAbsent(err):
		c.session.recordConfirmation(sentAt, reply.Header)
		if cacheKey := c.session.getCacheKey(key); cacheKey.TenantID != 0 {
			c.server.cache.RecordVersion(cacheKey, parseVersion(reply.Header))
		} else {
			c.server.invalidateKey(cacheKey)
		}
	case reply != nil && (reply.StatusCode == http.StatusPreconditionFailed || reply.StatusCode == http.StatusRequestedRangeNotSatisfiable):
		// These show a version or a size, but name no tenant.
		if c.session.tenantID.Load() == 0 {
			if err := c.server.confirmToken(c.ctx, c.session, key); err != nil {
				return nil, err
			}
		}
		c.server.invalidateKey(c.session.getCacheKey(key))
	}
	return response, err
}

func serveNativeGet(c *call, key string, maxAge time.Duration) error {
	item, origin, err := c.getItem(key, maxAge)
	if err != nil {
		return err
	}
	header := &c.Response.Header
	header.Set("X-Cache-Status", string(origin))
	if item.Version == 0 {
		return apierror.ErrNotFound
	}
	header.Set("ETag", `"`+strconv.FormatUint(item.Version, 10)+`"`)
	header.Set(contentHashHeader, item.Hash)
	header.Set("X-Content-Size", strconv.Itoa(len(item.Value)))
	header.Set("Accept-Ranges", "bytes")
	header.SetContentType(item.ContentType)
	if item.Metadata != "" {
		header.Set("X-Metadata", item.Metadata)
	}
	if item.ExpiresAt != 0 {
		header.Set("X-Expires-At", strconv.FormatInt(item.ExpiresAt, 10))
	}
	c.Response.SetBodyRaw(item.Value)
	return nil
}

// buildForwardedRequest leaves the checking of the parameters and headers to the gateway.
func buildForwardedRequest(c *call, target string) *transport.Request {
	header := transport.Header{}
	for name, value := range c.Request.Header.All() {
		if !slices.Contains(hopHeaders, string(name)) {
			header.Add(string(name), string(value))
		}
	}
	return &transport.Request{Method: string(c.Method()), Target: target, Header: header}
}

func copyResponse(exchange *fasthttp.RequestCtx, response *transport.Response) {
	exchange.SetStatusCode(response.StatusCode)
	for _, field := range response.Header {
		if !slices.Contains(hopHeaders, field.Name) {
			exchange.Response.Header.Set(field.Name, field.Value)
		}
	}
	if size, err := strconv.Atoi(response.Header.Get("Content-Length")); err == nil && exchange.IsHead() {
		exchange.Response.Header.SetContentLength(size)
	}
	exchange.Response.SetBodyRaw(response.Body)
}

// setCommonHeaders has those of a gateway, which keep stored content from running in a browser.
func setCommonHeaders(header *fasthttp.ResponseHeader) {
	header.Set("X-Certkv", "1")
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Security-Policy", "sandbox")
	header.Set("X-Content-Type-Options", "nosniff")
}

func writeNativeError(exchange *fasthttp.RequestCtx, err error) {
	if response := transport.FindResponse(err); response != nil {
		copyResponse(exchange, response)
		return
	}
	status, failure := describeFailure(err)
	encoded, _ := json.Marshal(map[string]*apierror.Error{"error": failure}) // strings always encode
	setFailureStatus(exchange, status)
	exchange.SetContentType(httpio.JSONContentType)
	exchange.Response.SetBodyRaw(encoded)
	setCommonHeaders(&exchange.Response.Header)
	exchange.Response.Header.Set("X-Certkv-Error", failure.Code)
}
