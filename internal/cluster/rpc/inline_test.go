package rpc_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// repeat returns Start in its attachment, once for each byte of End. Only a request with an odd number of those has a fast path.
var repeat = rpc.NewMethod[wire.Span, wire.Span](202, "Repeat", rpc.LaneData, rpc.FromGateway)

func registerRepeat(server *rpc.Server, releaseCount *atomic.Int64) {
	makeReply := func(request *wire.Span) rpc.Attachments {
		return rpc.Attachments{Parts: [][]byte{bytes.Repeat(request.Start, len(request.End))}, Release: func() { releaseCount.Add(1) }}
	}
	repeat.Handle(server, func(_ context.Context, call *rpc.Incoming, request *wire.Span) (*wire.Span, error) {
		call.Reply = makeReply(request)
		return &wire.Span{Start: []byte("handler")}, nil
	})
	repeat.AddFastPath(server, func(request *wire.Span, reply func(*wire.Span, rpc.Attachments)) bool {
		if len(request.End)%2 == 0 {
			return false
		}
		reply(&wire.Span{Start: []byte("fast path")}, makeReply(request))
		return true
	})
}

// A lone caller finds a reply that the reader holds back, and many find frames that the reader and the writer interleave.
func TestFastPathAndHandlerShareAConnection(t *testing.T) {
	const roundCount = 20
	repeatCounts := []int{1, 2, 9, 10, 301, 302}
	for _, callerCount := range []int{1, 16} {
		f := startServer(t, echoRequest)
		client := newClient(t, f.authority, credentials.RoleGateway)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				for index := range roundCount * len(repeatCounts) {
					repeatCount, part := repeatCounts[index%len(repeatCounts)], bytes.Repeat([]byte{byte(caller + index)}, 1<<10)
					response, attachment, err := repeat.Exchange(ctx, client, f.target, &wire.Span{Start: part, End: make([]byte, repeatCount)}, nil)
					if assert.NoError(t, err) {
						assert.Equal(t, []string{"handler", "fast path"}[repeatCount%2], string(response.Start))
						assert.True(t, bytes.Equal(bytes.Repeat(part, repeatCount), attachment), "attachment of %d KiB", repeatCount)
					}
				}
			})
		}
		callers.Wait()
		cancel()
		f.server.Close()
		require.EqualValues(t, callerCount*roundCount*len(repeatCounts), f.releaseCount.Load())
	}
}
