package fault

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

const streamedKey = "streamed"

// putStreamedValue returns a new value of the largest size once 3 nodes hold it.
func (s *scenario) putStreamedValue() (value []byte, holders []string) {
	tenant, err := client.New(client.Config{Endpoints: s.listEndpoints(nil), Token: s.Token})
	require.NoError(s.t, err)
	defer tenant.Close()
	value = s.makeValue(history.MaxValueSize)
	_, err = tenant.Put(s.t.Context(), streamedKey, value, nil)
	require.NoError(s.t, err)
	return value, s.waitForBodyFiles(value, 3)
}

func (s *scenario) findHolders(value []byte, expectedCount int) (holders []string, err error) {
	for _, name := range s.ListNodes(testcluster.Storage) {
		if len(findBodyFiles(s.GetNode(name).DataDirectory, value)) > 0 {
			holders = append(holders, name)
		}
	}
	if len(holders) != expectedCount {
		return nil, fmt.Errorf("its holders are %v, expected %d", holders, expectedCount)
	}
	return holders, nil
}

func (s *scenario) waitForBodyFiles(value []byte, expectedCount int) (holders []string) {
	s.WaitUntil("the body has the expected copies", func(context.Context) (err error) {
		holders, err = s.findHolders(value, expectedCount)
		return err
	})
	return holders
}

// downloadAcrossFault calls injectFault while each gateway streams the value through both APIs. It requires that
// every response is the whole value.
func (s *scenario) downloadAcrossFault(value []byte, injectFault func()) {
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return connection, connection.(*net.TCPConn).SetReadBuffer(128 << 10) // The kernel must not buffer the value.
	}}
	defer transport.CloseIdleConnections()
	faultContext, finishFault := context.WithCancel(s.t.Context())
	defer finishFault()
	var results []chan []byte
	for _, endpoint := range s.listEndpoints(nil) {
		for _, prefix := range []string{"/v1/keys/", "/client/v4/accounts/test/storage/kv/namespaces/default/values/"} {
			request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, endpoint+prefix+streamedKey, nil)
			require.NoError(s.t, err)
			request.Header.Set("Authorization", "Bearer "+s.Token)
			response, err := transport.RoundTrip(request) //nolint:bodyclose // The deferred call closes it.
			require.NoError(s.t, err)
			defer response.Body.Close()
			require.EqualValues(s.t, len(value), response.ContentLength)
			result := make(chan []byte, 1)
			results = append(results, result)
			go func() { result <- readSlowlyUntil(faultContext, response.Body) }()
		}
	}
	injectFault()
	finishFault()
	for _, result := range results {
		received := <-result
		require.True(s.t, bytes.HasPrefix(value, received), "%d bytes differ from the value", len(received))
		require.Equal(s.t, len(value), len(received))
	}
}

// readSlowlyUntil returns what source gives before its end or an error. It reads at full speed once ctx has ended.
func readSlowlyUntil(ctx context.Context, source io.Reader) []byte {
	var received bytes.Buffer
	for err := error(nil); err == nil; {
		if _, err = io.CopyN(&received, source, 16<<10); ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return received.Bytes()
}

func TestDownloadResumesFromAnotherCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startLoad()
		value, holders := s.putStreamedValue()
		s.downloadAcrossFault(value, func() { s.KillNodes(holders[:2]...) })
		s.StartNodes(holders[:2]...)
		s.waitForRecovery()

		value, holders = s.putStreamedValue()
		s.downloadAcrossFault(value, func() {
			for _, name := range holders[1:] {
				s.FlipBits(name, s.random, history.MaxValueSize, 4<<10) // in every chunk, and in the subtree hashes
			}
		})
	})
}

func TestBodyIsCollectedOnlyAfterItsDownloads(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startLoad()
		value, _ := s.putStreamedValue()
		s.downloadAcrossFault(value, func() {
			s.putStreamedValue()
			s.Reconcile()
			s.Reconcile()
		})
		s.WaitUntil("the body is collected", func(context.Context) error {
			s.Reconcile()
			_, err := s.findHolders(value, 0)
			return err
		})
	})
}
