package httpserver

import (
	"bytes"
	"net/http"
	"slices"
)

// RequestHeader is the start line and the fields of a request, from a connection, a batch or a stream.
// It refers to its input, and so is valid only until the handler returns.
type RequestHeader struct {
	Method, URI []byte
	Target      Target
	fields      []field
}

type field struct{ name, value []byte }

func (f *field) isNamed(name string) bool {
	return len(f.name) == len(name) && (string(f.name) == name || bytes.EqualFold(f.name, []byte(name)))
}

// GetField returns the value of the first field with name, in any case, or nil.
func (h *RequestHeader) GetField(name string) []byte {
	for index := range h.fields {
		if h.fields[index].isNamed(name) {
			return h.fields[index].value
		}
	}
	return nil
}

// ListFields returns the values of all fields with name.
func (h *RequestHeader) ListFields(name string) (values [][]byte) {
	for index := range h.fields {
		if h.fields[index].isNamed(name) {
			values = append(values, h.fields[index].value)
		}
	}
	return values
}

// GetContentType returns the last Content-Type. Only a frame can have several.
func (h *RequestHeader) GetContentType() (value []byte) {
	for index := range h.fields {
		if h.fields[index].isNamed("Content-Type") {
			value = h.fields[index].value
		}
	}
	return value
}

// AddRequestField adds a field to the request.
func (h *RequestHeader) AddRequestField(name string, value []byte) {
	h.fields = append(h.fields, field{[]byte(name), value})
}

// ReplaceQuery changes both Target and URI.
func (h *RequestHeader) ReplaceQuery(query []byte) {
	h.Target.Query, h.URI = query, h.Target.Path
	if len(query) > 0 {
		h.URI = slices.Concat(h.URI, []byte("?"), query)
	}
}

// IsGet reports the request's method.
func (h *RequestHeader) IsGet() bool { return string(h.Method) == http.MethodGet }

// IsPut reports the request's method.
func (h *RequestHeader) IsPut() bool { return string(h.Method) == http.MethodPut }

// IsPost reports the request's method.
func (h *RequestHeader) IsPost() bool { return string(h.Method) == http.MethodPost }

// IsDelete reports the request's method.
func (h *RequestHeader) IsDelete() bool { return string(h.Method) == http.MethodDelete }

func (h *RequestHeader) resetHeader() {
	clear(h.fields)
	*h = RequestHeader{fields: h.fields[:0]}
}
