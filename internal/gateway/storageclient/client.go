// Package storageclient stores bodies on the storage nodes for their receipts, and fetches them verified.
package storageclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/peerhealth"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/pace"
)

const verifyTimeout = 3 * time.Second

// Client batches the transfers of many tasks. It is safe for concurrent use.
type Client struct {
	*node.Base
	// OnRound, unless nil, precedes each batch of stores. It must not block.
	OnRound func()

	health     peerhealth.Tracker
	stores     *eventloop.Batcher[storeTask]
	fetches    *eventloop.Batcher[fetchTask]
	fullNodes  fullNodes
	placements *placementChooser
	damage     damageSet
	hedges     prometheus.Counter
	// hasUnreadInput is rpc.Client.HasUnreadInput.
	hasUnreadInput func(rpc.Target, rpc.Lane) bool
	// settledEpoch is an epoch that the other nodes have had time to learn.
	settledEpoch   atomic.Uint64
	fetchLatencies laneLatencies
}

// Start returns a client whose background work runs until base is closed.
func Start(base *node.Base, metrics promauto.Factory) *Client {
	c := &Client{Base: base, hasUnreadInput: base.Router.Client.HasUnreadInput}
	c.placements = newPlacementChooser(base.Incarnation, c.isAvoided)
	c.stores = eventloop.NewScheduledBatcher(base.Loop, base.Loop.Pacing.GetStoreTime, c.sendStores)
	c.fetches = eventloop.NewBatcher(base.Loop, c.sendFetches) // they follow the paced lookups
	c.hedges = metrics.NewCounter(prometheus.CounterOpts{Name: "hedges_total", Help: "Body fetches that outlasted the hedge delay."})
	base.Go(c.trackSettledEpoch)
	return c
}

// TakeStoreCounts returns the late and timely writes since its last call, for a heartbeat.
func (c *Client) TakeStoreCounts() []*wire.StoreCounts { return c.health.TakeStoreCounts(time.Now()) }

// A put that used a new epoch at once would often wait for a storage node or leader to learn it. The
// delay must stay well below the time between an epoch and its fence.
const epochSettleDelay = 250 * time.Millisecond

func (c *Client) trackSettledEpoch(ctx context.Context) {
	for {
		clusterMap, err := c.Maps.WaitForEpoch(ctx, c.settledEpoch.Load()+1)
		if err != nil || !pace.Sleep(ctx, epochSettleDelay) {
			return
		}
		c.settledEpoch.Store(clusterMap.Epoch)
	}
}

// Holders are the nodes that may hold a body, except those that have answered without an intact copy.
type Holders struct {
	// Verified have re-hashed their copy for this call.
	Verified []*wire.Node
	// Unresponsive have failed or timed out.
	Unresponsive []*wire.Node
}

// ListHolders blocks. With isFirstOnly, the first intact copy cancels the other calls, and then no node is unresponsive.
func (c *Client) ListHolders(head *wire.Head, isFirstOnly bool) (holders Holders) {
	ctx, cancel := context.WithTimeout(context.Background(), verifyTimeout)
	defer cancel()
	clusterMap, id := c.Maps.Get(), head.GetBodyRef().StorageID
	sources := c.listSources(clusterMap, head, rpc.LaneData, verifyTimeout)
	slices.Sort(sources)
	responses := make([]*wire.VerifyBodyResponse, len(sources))
	var calls sync.WaitGroup
	for index, nodeID := range sources {
		calls.Go(func() {
			response, err := wire.VerifyBody.Call(ctx, c.Router.Client, clusterMap.GetTarget(nodeID), &wire.VerifyBodyRequest{StorageId: id[:]})
			if err != nil {
				return
			}
			if responses[index] = response; response.IsIntact && isFirstOnly {
				cancel()
			}
		})
	}
	calls.Wait()
	for index, response := range responses {
		if response == nil {
			holders.Unresponsive = append(holders.Unresponsive, clusterMap.Nodes[sources[index]])
		} else if response.IsIntact {
			holders.Verified = append(holders.Verified, clusterMap.Nodes[sources[index]])
		}
	}
	if isFirstOnly && len(holders.Verified) > 0 {
		holders.Unresponsive = nil
	}
	return holders
}
