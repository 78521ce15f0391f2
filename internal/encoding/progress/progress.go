// Package progress lets a client see through a proxy that the gateway of its long request still runs.
//
// The gateway sends WrapperHeader, its request id and an empty line, then Filler after each Interval, and at last the real HTTP response as the rest of
// the wrapper's body. Interim responses would be simpler, but nginx does not forward them.
package progress

import (
	"bufio"
	"io"
	"net/http"
	"time"
)

// The parts of the format.
const (
	// Header permits a wrapper in a request. In a response of /healthz, it states that every gateway sends one.
	Header        = "X-Report-Progress"
	Interval      = 250 * time.Millisecond
	WrapperHeader = "HTTP/1.1 200 OK\r\nContent-Type: " + contentType + "\r\nX-Certkv: 1\r\nCache-Control: no-store\r\nX-Accel-Buffering: no\r\nConnection: close\r\n"
	Filler        = "\n"

	contentType = "message/http"
)

// IsWrapper reports whether response began with WrapperHeader.
func IsWrapper(response *http.Response) bool {
	return response.StatusCode == http.StatusOK && response.Header.Get("Content-Type") == contentType
}

// ReadResponse returns the response in the body of a wrapper.
func ReadResponse(wrapperBody io.Reader) (*http.Response, error) {
	reader := bufio.NewReader(wrapperBody)
	for {
		next, err := reader.Peek(len(Filler))
		if err != nil {
			return nil, err
		} else if string(next) != Filler {
			return http.ReadResponse(reader, nil)
		}
		_, _ = reader.Discard(len(Filler))
	}
}
