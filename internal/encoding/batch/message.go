package batch

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// sharedHeaders are those of a batch that apply to all of its operations.
var sharedHeaders = [...]string{"Authorization", "X-Tenant-Id"}

// IsOperation reports whether a batch can carry a request with this method and path.
func IsOperation[T string | []byte](method, path T) bool {
	const keyPathPrefix = "/v1/keys/"
	switch string(method) {
	case http.MethodGet, http.MethodHead, http.MethodPut, http.MethodDelete:
		return string(path) == "/v1/key" || string(path[:min(len(path), len(keyPathPrefix))]) == keyPathPrefix
	}
	return false
}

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
	if start < 0 || !IsOperation(request.Method, path[start:]) || hasUnknownLength || request.ContentLength > MaxValueBytes {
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
	return header, len(header) <= MaxHeaderBytes
}

func appendStrings(destination []byte, texts ...string) []byte {
	for _, text := range texts {
		destination = append(destination, text...)
	}
	return destination
}

// DecodeResponse returns the response in frame.
func DecodeResponse(frame Frame) (*http.Response, error) {
	statusLine, fields, _ := strings.Cut(string(frame.Header), "\r\n")
	statusText, _, _ := strings.Cut(strings.TrimPrefix(statusLine, "HTTP/1.1 "), " ")
	status, err := strconv.Atoi(statusText)
	if err != nil {
		return nil, fmt.Errorf("frame %d starts with %.100q; expected a status line", frame.ID, statusLine)
	}
	lineCount := strings.Count(fields, "\n")
	header, values := make(http.Header, lineCount), make([]string, 0, lineCount)
	for line := range strings.SplitSeq(fields, "\r\n") {
		if name, value, isField := strings.Cut(line, ": "); isField {
			values = append(values, value)
			header[http.CanonicalHeaderKey(name)] = slices.Clip(values[len(values)-1:])
		}
	}
	return newResponse(status, header, frame.Body), nil
}

func newResponse(status int, header http.Header, content []byte) *http.Response {
	return &http.Response{StatusCode: status, Header: header, ContentLength: int64(len(content)), Body: io.NopCloser(bytes.NewReader(content))}
}
