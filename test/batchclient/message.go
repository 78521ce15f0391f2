package batchclient

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/encoding/stream"
)

// sharedHeaders are those of a batch that apply to all of its operations.
var sharedHeaders = [...]string{"Authorization", "X-Tenant-Id"}

// destination is what the requests of one batch have in common.
type destination struct {
	scheme, host, basePath string
	sharedValues           [len(sharedHeaders)]string
}

// findDestination reports false if no batch can carry request.
func findDestination(request *http.Request) (found destination, ok bool) {
	path := request.URL.EscapedPath()
	start := strings.LastIndex(path, "/v1/key")
	hasUnknownLength := request.ContentLength <= 0 && request.Body != nil && request.Body != http.NoBody
	if start < 0 || !batch.IsOperation(request.Method, path[start:]) || hasUnknownLength || request.ContentLength > batch.MaxValueBytes {
		return found, false
	}
	found = destination{scheme: request.URL.Scheme, host: request.URL.Host, basePath: path[:start]}
	for index, name := range sharedHeaders {
		found.sharedValues[index] = request.Header.Get(name)
	}
	return found, true
}

// encodeHeader reports false if the header of request does not fit a frame.
func encodeHeader(request *http.Request, basePath string) (header []byte, ok bool) {
	header = appendStrings(make([]byte, 0, 256), request.Method, " ", request.URL.RequestURI()[len(basePath):], "\r\n")
	for name, values := range request.Header {
		if slices.Contains(sharedHeaders[:], name) {
			continue
		}
		for _, value := range values {
			if !httpguts.ValidHeaderFieldValue(value) {
				return nil, false
			}
			header = appendStrings(header, name, ": ", value, "\r\n")
		}
	}
	return header, len(header) <= batch.MaxHeaderBytes
}

func appendStrings(destination []byte, texts ...string) []byte {
	for _, text := range texts {
		destination = append(destination, text...)
	}
	return destination
}

// DecodeResponse returns the response in frame.
func DecodeResponse(frame batch.Frame) (*http.Response, error) {
	response, err := stream.DecodeResponse(string(frame.Header), io.NopCloser(bytes.NewReader(frame.Body)))
	if err != nil {
		return nil, err
	}
	response.ContentLength = int64(len(frame.Body))
	return convertResponse(response), nil
}

func newResponse(status int, header http.Header, content []byte) *http.Response {
	return &http.Response{StatusCode: status, Header: header, ContentLength: int64(len(content)), Body: io.NopCloser(bytes.NewReader(content))}
}
