package httpapi

import (
	"bytes"
	"net/url"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
)

// admitEarlyPut implements dispatch.PutAdmitter. servePut reports whatever is wrong with a request.
func (s *server) admitEarlyPut(header *fasthttp.RequestHeader, value []byte, arrivalTime, now time.Time) *gateway.EarlyPut {
	if isRenewalRequested(header) {
		return nil
	}
	uri := fasthttp.AcquireURI()
	defer fasthttp.ReleaseURI(uri)
	// The server answers a request with an invalid host or target, or with an expectation.
	host, target := header.Host(), header.RequestURI()
	isPlainHost := len(host) > 0 && bytes.IndexByte(host, '@') < 0
	if !isPlainHost || !bytes.HasPrefix(target, []byte(keyQueryPath)) || len(header.Peek(fasthttp.HeaderExpect)) > 0 || uri.Parse(host, target) != nil {
		return nil
	}
	path, grant := uri.PathOriginal(), s.gateway.FindGrant(httpio.GetBearerToken(header), now)
	query, err := url.ParseQuery(string(uri.QueryString()))
	if err != nil || grant.Tenant.ID == 0 || string(path) != keyQueryPath && !bytes.HasPrefix(path, []byte(keyPathPrefix)) {
		return nil
	}
	key, err := parseKey(header, path, query)
	if err != nil {
		return nil
	}
	attributes, options, err := parsePut(header, grant, key, query)
	if err != nil {
		return nil
	}
	upload := gateway.NewUpload(value)
	if checkUpload(header, upload) != nil {
		return nil
	}
	return s.gateway.NewEarlyPut(grant.Tenant, key, upload, attributes, options, arrivalTime, now)
}

func (s *server) serveEarlyPut(ctx *fasthttp.RequestCtx, put *gateway.EarlyPut) {
	if result, err := put.Finish(); err != nil {
		s.renewDeadline(ctx, put.TenantID, err)
		writeError(ctx, err)
	} else {
		writePutResult(ctx, put.Upload, result)
	}
	s.gateway.RecordRequest(gateway.KindWrite, ctx.Response.StatusCode(), time.Since(put.ArrivalTime))
}
