package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
)

// An httpStore appends the key to baseURL, and has one request in flight per connection.
type httpStore struct {
	client            *http.Client
	baseURL, putQuery string
	header            http.Header
}

func newHTTPStore(c *cluster, baseURL string) *httpStore {
	client := &http.Client{Timeout: requestTimeout, Transport: &http.Transport{
		MaxIdleConnsPerHost: 1024, DisableCompression: true, ReadBufferSize: 16 << 10, WriteBufferSize: 128 << 10,
	}}
	c.addCleanup(client.CloseIdleConnections)
	return &httpStore{client: client, baseURL: baseURL, header: http.Header{"Content-Type": {"application/octet-stream"}}}
}

func (s *httpStore) sendRequest(ctx context.Context, method, target string, body []byte, output *bytes.Buffer) error {
	request, err := http.NewRequestWithContext(ctx, method, s.baseURL+target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = s.header
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := output.ReadFrom(response.Body); err != nil {
		return err
	}
	if response.StatusCode == http.StatusNotFound {
		return errNotFound
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: status %d: %.300s", method, request.URL, response.StatusCode, output)
	}
	return nil
}

func (s *httpStore) getValue(ctx context.Context, key string, buffer *bytes.Buffer) ([]byte, error) {
	err := s.sendRequest(ctx, http.MethodGet, "/"+key, nil, buffer)
	return buffer.Bytes(), err
}

func (s *httpStore) putValue(ctx context.Context, key string, value []byte) error {
	return s.sendRequest(ctx, http.MethodPut, "/"+key+s.putQuery, value, new(bytes.Buffer))
}
