package httpio

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"net/http"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
)

// JSONContentType is the type of every response that is not a value.
const JSONContentType = "application/json"

// A smaller response needs no memory reservation while it is sent.
const maxUntrackedResponseBytes = 32 << 10

// SetCommonHeaders adds the request id, and keeps stored content from running in a browser.
func SetCommonHeaders(ctx *fasthttp.RequestCtx) {
	var id [8]byte
	var text [16]byte
	binary.LittleEndian.PutUint64(id[:], rand.Uint64())
	headers := &ctx.Response.Header
	headers.SetCanonical([]byte("X-Request-Id"), hex.AppendEncode(text[:0], id[:]))
	headers.SetCanonical([]byte("X-Content-Type-Options"), []byte("nosniff"))
	headers.SetCanonical([]byte("Content-Security-Policy"), []byte("sandbox"))
}

// SetFailureStatus sets the status of a JSON response, with the headers that the status requires.
func SetFailureStatus(ctx *fasthttp.RequestCtx, status int) {
	ctx.SetStatusCode(status)
	ctx.SetContentType(JSONContentType)
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		ctx.Response.Header.Set("Retry-After", "1")
	case http.StatusUnauthorized:
		ctx.Response.Header.Set("WWW-Authenticate", "Bearer")
	}
}

// WriteJSON sets the response to content.
func WriteJSON(ctx *fasthttp.RequestCtx, status int, content any) error {
	ctx.SetStatusCode(status)
	ctx.SetContentType(JSONContentType)
	return json.NewEncoder(ctx).Encode(content)
}

type operationCloser struct{ *gateway.Operation }

func (c operationCloser) Close() error {
	c.Operation.Close()
	return nil
}

// CloseAfterResponse closes operation once the response has been sent, so that its body stays valid and a slow
// download stays inside the memory budget. If neither applies, it closes operation at once.
func CloseAfterResponse(ctx *fasthttp.RequestCtx, operation *gateway.Operation) {
	if !operation.HoldsBody() && !ctx.Response.IsBodyStream() && len(ctx.Response.Body()) <= maxUntrackedResponseBytes {
		operation.Close()
		return
	}
	ctx.SetUserValue(operation, operationCloser{operation}) // fasthttp closes user values when it resets the request
}

// RefuseMethod returns the error for a method that is not in the list allowed.
func RefuseMethod(ctx *fasthttp.RequestCtx, allowed string) error {
	ctx.Response.Header.Set("Allow", allowed)
	return gateway.Errorf(http.StatusMethodNotAllowed, "method_not_allowed", "method is %.20q; expected %s", ctx.Method(), allowed)
}
