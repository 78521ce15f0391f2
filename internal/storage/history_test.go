package storage

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

type memoryHistory struct {
	point   *wire.HistoryPoint
	saveErr error
}

func (h *memoryHistory) GetPoint() *wire.HistoryPoint { return h.point }

func (h *memoryHistory) SavePoint(point *wire.HistoryPoint) error {
	if h.saveErr == nil {
		h.point = point
	}
	return h.saveErr
}

func newConfirmedHistory(branchID, startEpoch uint64) *wire.History {
	return &wire.History{Branches: []*wire.Branch{{Id: branchID, StartEpoch: startEpoch}}, IsConfirmed: true}
}

// newClusterWithForgottenBody returns a cluster whose node 1 has a copy that no index group lists.
func newClusterWithForgottenBody(t *testing.T) (*testCluster, body.StorageID) {
	c, data := newTestCluster(t, 4), []byte("forgotten")
	value := segment.Body{StorageID: body.ComputeStorageID(data), Data: data}
	c.storeCopies(value, c.current.Epoch, 1)
	c.fence()
	c.nodes[1].Reconciler.RunDrops(t.Context())
	return c, value.StorageID
}

func (c *testCluster) setHistory(history *wire.History) {
	c.publishMap(func(next *clustermap.Map) { next.History = history })
}

func TestNodeDeletesNothingWhileHistoryIsInDoubt(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"none":           nil,
		"another branch": func(c *testCluster) { c.setHistory(newConfirmedHistory(2, 1)) },
		"unconfirmed":    func(c *testCluster) { c.setHistory(&wire.History{Branches: c.current.History.Branches}) },
		"unsaved point":  func(c *testCluster) { c.nodes[1].history.saveErr = errors.New("fsync failed") },
		"lost record and contradicted by another node": func(c *testCluster) {
			c.nodes[1].history.point = nil
			c.setHistory(&wire.History{Branches: c.current.History.Branches, IsConfirmed: true, Mismatch: &wire.HistoryMismatch{}})
		},
		"lost record and no other domain": func(c *testCluster) {
			c.nodes[1].history.point = nil
			c.publishMap(func(next *clustermap.Map) {
				next.Nodes = maps.Clone(next.Nodes)
				maps.DeleteFunc(next.Nodes, func(nodeID uint32, _ *wire.Node) bool { return nodeID != 1 })
			})
		},
	} {
		for _, isMember := range []bool{true, false} {
			c, id := newClusterWithForgottenBody(t)
			node, isInDoubt := c.nodes[1], injectFault != nil
			if isInDoubt {
				injectFault(c)
			}
			if !isMember {
				c.setPlacement([]uint32{2, 3, 4}, nil)
			}
			c.fence()
			node.Reconciler.RunDrops(t.Context())
			if isMember {
				node.exchangeHeartbeat(c.buildOrders(c.current.EpochFloor)...)
				node.runDueBatches()
				require.Equal(t, !isInDoubt, node.exchangeHeartbeat().Reports[0].IsComplete, "fault=%s", name)
			}
			require.Equal(t, isInDoubt, node.store.Has(id), "fault=%s isMember=%t", name, isMember)
		}
	}
}

func TestNodeReportsUnassignedCopiesToNewHistory(t *testing.T) {
	c, id := newClusterWithForgottenBody(t)
	node, members := c.nodes[1], []uint32{2, 3, 4}
	c.setHistory(newConfirmedHistory(2, c.current.Epoch+1))
	c.setPlacement(members, nil)
	node.Reconciler.RunDrops(t.Context())
	require.True(t, node.store.Has(id))
	require.Equal(t, []uint32{c.current.PlacementGroups[0].Prefix}, node.exchangeHeartbeat().UnassignedPrefixes)

	c.setPlacement(members, []uint32{1})
	node.Reconciler.RunDrops(t.Context())
	require.True(t, node.store.Has(id))
	require.Empty(t, node.exchangeHeartbeat().UnassignedPrefixes)

	c.setPlacement(members, nil)
	node.Reconciler.RunDrops(t.Context())
	require.False(t, node.store.Has(id))
}
