package httpapi

import (
	"encoding/json"
	"errors"
	"net"
	"os"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
)

func serveProtocolError(ctx *fasthttp.RequestCtx, err error) {
	httpio.SetCommonHeaders(ctx)
	if netErr, ok := errors.AsType[net.Error](err); ok && netErr.Timeout() {
		writeError(ctx, gateway.NewUploadError(0, os.ErrDeadlineExceeded))
		return
	}
	httpio.DrainOnClose(ctx)
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		writeError(ctx, gateway.Invalidf("headers_too_long", "the request line and headers exceed the limit of %d bytes; the limit of a key is %d", maxHeaderBytes, gateway.MaxKeySize))
		return
	}
	writeError(ctx, gateway.Invalidf("request_malformed", "the request cannot be read: %.200v", err.Error()))
}

var notFoundBody = encodeError(gateway.ErrNotFound)

func encodeError(failure *gateway.Error) []byte {
	encoded, _ := json.Marshal(map[string]*gateway.Error{"error": failure}) // strings always encode
	return encoded
}

func writeError(ctx *fasthttp.RequestCtx, err error) {
	failure := gateway.Classify(err)
	httpio.SetFailureStatus(ctx, failure.Status)
	if failure == gateway.ErrNotFound {
		ctx.Response.SetBodyRaw(notFoundBody)
	} else {
		ctx.Response.SetBodyRaw(encodeError(failure))
	}
}
