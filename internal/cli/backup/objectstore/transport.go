package objectstore

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	defaultStallTimeout = time.Minute
	// maxPreallocatedBytes exceeds the size of a pack.
	maxPreallocatedBytes = 32 << 20
)

// wholeResponseTransport reads each response to its end, because the library repeats a request only after an error of RoundTrip.
type wholeResponseTransport struct{ base *http.Transport }

// newWholeResponseTransport also makes base end a connection that has sent and received nothing for stallTimeout.
func newWholeResponseTransport(base *http.Transport, stallTimeout time.Duration) http.RoundTripper {
	dial := base.DialContext
	base.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return stallLimitedConnection{connection, stallTimeout}, nil
	}
	return wholeResponseTransport{base}
}

func (t wholeResponseTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, maxPreallocatedBytes)+bytes.MinRead))
	if _, err := content.ReadFrom(response.Body); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(content)
	return response, nil
}

type stallLimitedConnection struct {
	net.Conn
	stallTimeout time.Duration
}

func (c stallLimitedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.stallTimeout)) // It fails only on a closed connection.
	return c.Conn.Read(buffer)
}

func (c stallLimitedConnection) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.stallTimeout))
	return c.Conn.Write(buffer)
}
