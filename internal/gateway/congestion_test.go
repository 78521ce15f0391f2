package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

func TestCongestedLeaderGetsFewerRounds(t *testing.T) {
	const lookupCount, lookupInterval = 1000, 2 * time.Millisecond
	roundCount := 0
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			roundCount++
			time.Sleep(6 * lookupInterval)
			return newHead(1, "value"), nil
		}
	})
	var pending sync.WaitGroup
	for range lookupCount {
		c.gateway.Loop.Pacing.CountRequests(1000)
		lookup := &indexclient.Lookup{IndexKey: []byte("key")}
		pending.Add(1)
		c.gateway.index.StartLookup(lookup, time.Now().Add(time.Minute), func(*eventloop.Task) {
			defer pending.Done()
			_, err := lookup.TakeResult()
			assert.NoError(t, err)
		})
		time.Sleep(lookupInterval)
	}
	pending.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Less(t, roundCount, lookupCount*3/4)
}
