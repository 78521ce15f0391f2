package rpc_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

// The reader needs at least 3.2 s for all uploads, and their timeout is 2 s.
func TestExpiredUploadsAreNotSentToSlowReader(t *testing.T) {
	const callCount, partSize, readDelay, timeout = 192, 1 << 20, 25 * time.Millisecond, 2 * time.Second
	largePart := bytes.Repeat([]byte{7}, partSize)
	buildAttachments := func(index byte) [][]byte {
		return [][][]byte{{{index}}, {largePart}, {{index}, largePart, {index}}}[index%3]
	}
	authority := newAuthority(t)
	node, err := authority.Issue("server", credentials.RoleStorage, "a")
	require.NoError(t, err)
	server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", node, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var isReceived [callCount]atomic.Bool
	rpc.HandleUpload(echo, server, func(request *wire.Span, attachment rpc.SizedReader) (*wire.Span, error) {
		if attachment.Len() >= partSize {
			time.Sleep(readDelay)
		}
		content, err := io.ReadAll(attachment)
		for _, index := range request.Start {
			isReceived[index].Store(true)
			assert.True(t, bytes.Equal(bytes.Join(buildAttachments(index), nil), content), "attachment of call %d", index)
		}
		return request, err
	}, func(_ context.Context, _ *rpc.Incoming, request *wire.Span) (*wire.Span, error) { return request, nil })
	server.Serve()
	t.Cleanup(server.Close)
	client, target := newClient(t, authority, credentials.RoleGateway), rpc.Target{Address: server.Address(), NodeID: node.Identity.NodeID}

	var results [callCount]error
	var calls sync.WaitGroup
	for index := range byte(callCount) {
		calls.Add(1)
		echo.Start(client, target, &wire.Span{Start: []byte{index}}, buildAttachments(index), timeout, func(_ *wire.Span, err error) {
			results[index] = err
			calls.Done()
		})
	}
	_, err = echo.Call(t.Context(), client, target, &wire.Span{})
	require.NoError(t, err, "a request that follows the expired frames")
	calls.Wait()

	require.False(t, isReceived[callCount-1].Load(), "the last upload was sent after its send deadline")
	unavailableCount := 0
	for index, err := range results {
		if err == nil {
			assert.True(t, isReceived[index].Load(), "call %d succeeded", index)
		} else if rpc.Classify(err).Code == rpc.CodeUnavailable {
			unavailableCount++
			assert.False(t, isReceived[index].Load(), "call %d failed as unavailable", index)
		}
	}
	require.Positive(t, unavailableCount)
}
