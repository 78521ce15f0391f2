package bench

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/encoding/batch"
)

// newMultiplexer returns the Go client's transport, except that every operation on a key joins a batch.
func newMultiplexer(connectionCount int) (multiplexer http.RoundTripper, closeConnections func()) {
	base := &http.Transport{
		DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, DisableCompression: true,
		MaxIdleConnsPerHost: connectionCount, IdleConnTimeout: maxIdleTime, ReadBufferSize: readBufferBytes,
	}
	return batch.NewTransport(base, 0), base.CloseIdleConnections
}

// sendMultiplexed is roundTrip through the multiplexer. It leaves the response's body in c.reader.
func (c *connection) sendMultiplexed(tail []byte) (header responseHeader, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	request, err := c.convertRequest(ctx, tail)
	if err != nil {
		return header, err
	}
	response, err := c.multiplexer.RoundTrip(request)
	if err != nil {
		return header, err
	}
	defer response.Body.Close()
	if c.renewed != nil {
		c.renewed.RecordHeader(response.Header.Get(affinity.ResponseHeader))
	}
	c.multiplexedBody.Reset()
	header.status = response.StatusCode
	for _, name := range [...]string{"Etag", "X-Content-Hash", "X-Expires-At"} {
		header.setField([]byte(name), []byte(response.Header.Get(name)))
	}
	header.contentLength, err = c.multiplexedBody.ReadFrom(response.Body)
	if c.reader == nil {
		c.reader = bufio.NewReaderSize(nil, readBufferBytes)
	}
	c.reader.Reset(&c.multiplexedBody)
	return header, err
}

// convertRequest copies c.request and tail, because a transport may read them after it has returned.
func (c *connection) convertRequest(ctx context.Context, tail []byte) (*http.Request, error) {
	encodedHeader, stamp, _ := bytes.Cut(c.request, []byte("\r\n\r\n"))
	method, rest, _ := strings.Cut(string(encodedHeader), " ")
	target, rest, _ := strings.Cut(rest, " ")
	_, rest, _ = strings.Cut(rest, "Authorization: ")
	authorization, _, _ := strings.Cut(rest, "\r\n")
	body := bytes.NewReader(bytes.Join([][]byte{stamp, tail}, nil))
	request, err := http.NewRequestWithContext(ctx, method, c.endpoint.url+target, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", authorization)
	if c.renewed != nil {
		request.Header.Set(affinity.RequestHeader, "1")
	}
	return request, nil
}
