package stream

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// Field is one line of a header.
type Field struct{ Name, Value string }

// Header has fields in their order, and ignores the case of their names. The maps of http.Header and the other objects
// of net/http were a quarter of the cost of a get in an edge process.
type Header []Field

func (f Field) hasName(name string) bool {
	return len(f.Name) == len(name) && (f.Name == name || strings.EqualFold(f.Name, name))
}

// Get returns the first value of name, or "".
func (h Header) Get(name string) string {
	for index := range h {
		if h[index].hasName(name) {
			return h[index].Value
		}
	}
	return ""
}

// Has reports whether a field has name, even with an empty value.
func (h Header) Has(name string) bool {
	return slices.ContainsFunc(h, func(field Field) bool { return field.hasName(name) })
}

// Add appends a field.
func (h *Header) Add(name, value string) { *h = append(*h, Field{name, value}) }

// Set replaces the fields with name.
func (h *Header) Set(name, value string) {
	h.Remove(name)
	h.Add(name, value)
}

// Remove removes the fields with name.
func (h *Header) Remove(name string) {
	*h = slices.DeleteFunc(*h, func(field Field) bool { return field.hasName(name) })
}

// BuildMap returns the header in the form of net/http.
func (h Header) BuildMap() http.Header {
	converted := make(http.Header, len(h))
	for _, field := range h {
		converted.Add(field.Name, field.Value)
	}
	return converted
}

// ConvertHeader is the inverse of BuildMap.
func ConvertHeader(header http.Header) Header {
	converted := make(Header, 0, len(header))
	for name, values := range header {
		for _, value := range values {
			converted.Add(name, value)
		}
	}
	return converted
}

// Response is a response of a stream or of plain HTTP.
type Response struct {
	StatusCode int
	Header     Header
	// ContentLength is -1 if it is unknown.
	ContentLength int64
	Body          io.ReadCloser
	// Plain is nil for the response of a stream.
	Plain *http.Response
}

// ConvertResponse takes a response of plain HTTP.
func ConvertResponse(plain *http.Response) Response {
	return Response{plain.StatusCode, ConvertHeader(plain.Header), plain.ContentLength, plain.Body, plain}
}

// DecodeResponse returns the response with a frame's header.
func DecodeResponse(text string, body io.ReadCloser) (Response, error) {
	statusLine, fields, _ := strings.Cut(text, "\r\n")
	statusText, _, _ := strings.Cut(strings.TrimPrefix(statusLine, "HTTP/1.1 "), " ")
	status, err := strconv.Atoi(statusText)
	if err != nil {
		return Response{}, fmt.Errorf("the response starts with %.100q; expected a status line", statusLine)
	}
	response := Response{StatusCode: status, Header: make(Header, 0, strings.Count(fields, "\n")), Body: body}
	for line := range strings.Lines(fields) {
		if colonIndex := strings.IndexByte(line, ':'); colonIndex > 0 {
			response.Header.Add(line[:colonIndex], strings.TrimPrefix(strings.TrimSuffix(line[colonIndex+1:], "\r\n"), " "))
		}
	}
	if length := response.Header.Get("Content-Length"); length != "" { // A response without it has no body.
		response.ContentLength, _ = strconv.ParseInt(length, 10, 64)
	}
	return response, nil
}
