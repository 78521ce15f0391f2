package transport

import (
	"fmt"
	"net/http"
	"strings"
)

// resumption lets the next attempt of a get continue a response that ended early, if the key still has that version.
type resumption struct {
	truncated *Response // nil, or a response of status 200 with the start of its body
	maxLength int       // of any truncated body so far
}

func (r *resumption) addRequestHeaders(header *Header) {
	if r.truncated != nil {
		header.Set("Range", fmt.Sprintf("bytes=%d-", len(r.truncated.Body)))
		header.Set("If-Range", r.truncated.Header.Get("ETag"))
	}
}

// joinResponse returns the response that the attempts add up to. readErr is the error of reading response.Body.
func (r *resumption) joinResponse(response *Response, readErr error) (*Response, error) {
	if response.StatusCode >= http.StatusBadRequest {
		return response, readErr
	}
	first := r.truncated
	if r.truncated = nil; first != nil && response.StatusCode == http.StatusPartialContent {
		tag, contentRange := response.Header.Get("ETag"), response.Header.Get("Content-Range")
		if tag != first.Header.Get("ETag") || !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", len(first.Body))) {
			return nil, fmt.Errorf("got range %q of version %s; expected offset %d of version %s",
				contentRange, tag, len(first.Body), first.Header.Get("ETag"))
		}
		first.Body, response = append(first.Body, response.Body...), first
	}
	// A weak ETag comes from a proxy that has changed the bytes.
	isResumable := response.StatusCode == http.StatusOK && strings.HasPrefix(response.Header.Get("ETag"), `"`)
	if readErr != nil && isResumable && len(response.Body) > 0 {
		r.truncated, r.maxLength = response, max(r.maxLength, len(response.Body))
	}
	return response, readErr
}
