package batchclient

import (
	"io"
	"net/http"
	"net/http/httptrace"

	"github.com/corvane/certkv/internal/encoding/stream"
)

// SendOnStream is like http.RoundTripper. The response has the protocol stream.Protocol unless it came over plain HTTP.
// Of an httptrace.ClientTrace it calls GotConn, if the request may have been on its way.
func SendOnStream(transport *stream.Transport, request *http.Request) (_ *http.Response, err error) {
	exchange := &stream.Exchange{
		BaseURL: request.URL.Scheme + "://" + request.URL.Host, Method: request.Method, Target: request.URL.RequestURI(),
		Header: stream.ConvertHeader(request.Header), Tenant: request.Header.Get("Authorization") + request.Header.Get("X-Tenant-Id"),
	}
	if request.Body != nil {
		defer request.Body.Close()
		if exchange.Body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
	}
	response, err := transport.Send(request.Context(), exchange)
	if trace := httptrace.ContextClientTrace(request.Context()); exchange.IsStreamed() && trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	if err != nil {
		return nil, err
	}
	return convertResponse(response), nil
}

func convertResponse(response stream.Response) *http.Response {
	if response.Plain != nil {
		return response.Plain
	}
	return &http.Response{
		StatusCode: response.StatusCode, Proto: stream.Protocol, Header: response.Header.BuildMap(), ContentLength: response.ContentLength, Body: response.Body,
	}
}
