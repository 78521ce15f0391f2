// Command requests sends one kind of request to a local cluster in a closed loop, so that
// the servers' CPU per request can be measured. It checks only the status of each response.
// The operation "put" creates the keys that the other operations use.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	concurrency = 1024
	valueSize   = 1024
)

type operation struct {
	method         string
	pathFormat     string // takes the key index
	header         http.Header
	isDuplicate    bool
	expectedStatus int
}

func findOperation(name string) (operation, bool) {
	const keyPath = "/v1/keys/k%08d"
	found, isKnown := map[string]operation{
		"put":           {http.MethodPut, keyPath, nil, false, http.StatusOK},
		"put-if-match":  {http.MethodPut, keyPath, http.Header{"If-Match": {"*"}}, false, http.StatusOK},
		"put-if-absent": {http.MethodPut, "/v1/keys/n%08d", http.Header{"If-None-Match": {"*"}}, false, http.StatusOK},
		"put-duplicate": {http.MethodPut, "/v1/keys/d%08d", nil, true, http.StatusOK},
		"put-ttl":       {http.MethodPut, "/v1/keys/t%08d?ttl=1", nil, false, http.StatusOK},
		"get":           {http.MethodGet, keyPath, nil, false, http.StatusOK},
		"head":          {http.MethodHead, keyPath, nil, false, http.StatusOK},
		"range":         {http.MethodGet, keyPath, http.Header{"Range": {"bytes=100-199"}}, false, http.StatusPartialContent},
		"list-100":      {http.MethodGet, "/v1/keys?limit=100&start_after=k%08d", nil, false, http.StatusOK},
		"list-1000":     {http.MethodGet, "/v1/keys?limit=1000&start_after=k%08d", nil, false, http.StatusOK},
		"delete":        {http.MethodDelete, keyPath, nil, false, http.StatusNoContent},
	}[name]
	return found, isKnown
}

type sender struct {
	Gateways  []string `json:"gateways"`
	Token     string   `json:"token"`
	client    *http.Client
	operation operation
}

func main() {
	directory := flag.String("cluster-dir", ".local-cluster", "directory of a local cluster")
	name := flag.String("operation", "put", "name of the operation")
	count := flag.Int64("count", 100000, "number of requests")
	keyCount := flag.Int64("key-count", 100000, "number of keys")
	flag.Parse()
	if err := sendRequests(*directory, *name, *count, *keyCount); err != nil {
		log.Fatal(err)
	}
}

func sendRequests(directory, name string, count, keyCount int64) error {
	selected, isKnown := findOperation(name)
	if !isKnown {
		return fmt.Errorf("-operation: unknown value %q", name)
	}
	description, err := os.ReadFile(filepath.Clean(filepath.Join(directory, "cluster.json")))
	if err != nil {
		return err
	}
	s := sender{client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: concurrency}}, operation: selected}
	if err := json.Unmarshal(description, &s); err != nil {
		return fmt.Errorf("decode cluster.json in %s: %w", directory, err)
	}
	workerCount := concurrency
	if selected.method == http.MethodGet && count < keyCount {
		workerCount = 64 // list pages reserve the gateway's memory budget
	}
	var sentCount atomic.Int64
	group, ctx := errgroup.WithContext(context.Background())
	for range workerCount {
		group.Go(func() error {
			for index := sentCount.Add(1); index <= count; index = sentCount.Add(1) {
				// The prime stride visits every key once, in scattered order.
				if err := s.sendRequest(ctx, index*7919%keyCount); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *sender) sendRequest(ctx context.Context, keyIndex int64) error {
	var value []byte
	if s.operation.method == http.MethodPut {
		value = make([]byte, valueSize)
		if s.operation.isDuplicate {
			value[0] = byte(keyIndex % 100)
		} else {
			_, _ = rand.Read(value) // never fails
		}
	}
	url := s.Gateways[0] + fmt.Sprintf(s.operation.pathFormat, keyIndex)
	request, err := http.NewRequestWithContext(ctx, s.operation.method, url, bytes.NewReader(value))
	if err != nil {
		return err
	}
	for name, values := range s.operation.header {
		request.Header[name] = values
	}
	request.Header.Set("Authorization", "Bearer "+s.Token)
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != s.operation.expectedStatus {
		return fmt.Errorf("%s %s: status %d, expected %d", request.Method, url, response.StatusCode, s.operation.expectedStatus)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
