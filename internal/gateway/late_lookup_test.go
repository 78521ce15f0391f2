package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/indexclient"
)

// The two calls have a minimum timeout each, which together exceed the time that answerTimeout leaves.
func TestUnconfirmedLookupStartsNoBarrierAfterItsDeadline(t *testing.T) {
	var requestCount atomic.Int64
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.terms[2], c.terms[3] = 2, 2
		c.onLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			requestCount.Add(int64(len(request.Keys)))
			return newHead(1, "value"), nil
		}
	})
	_, _ = c.gateway.index.LookUp(c.gateway.Loop.AdoptGoroutine(), &indexclient.Lookup{IndexKey: wire.AppendIndexKey(nil, 1, []byte("key"))}, time.Now())
	require.LessOrEqual(t, requestCount.Load(), int64(1))
}
