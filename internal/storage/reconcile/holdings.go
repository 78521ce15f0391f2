package reconcile

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
)

const holdingsTimeout = 3 * time.Second

// confirmedHoldings is the union of the holdings that two replicas of the root group listed at epoch or later.
type confirmedHoldings struct {
	epoch    uint64
	prefixes []body.Prefix
	err      error
}

// IsPlacementDisputed reports whether a root replica has contradicted the node's map of the same epoch, and a drop still
// waits. One of the two is then damaged.
func (r *Reconciler) IsPlacementDisputed() bool { return r.isPlacementDisputed.Load() }

// confirmDrop fails unless two replicas agree that the node need not hold prefix. current alone may have come
// from a damaged replica. One query serves all drops of a RunDrops call under that map.
func (r *Reconciler) confirmDrop(ctx context.Context, cached *confirmedHoldings, current *clustermap.Map, prefix body.Prefix) error {
	if cached.epoch < current.Epoch {
		cached.epoch = current.Epoch
		cached.prefixes, cached.err = r.listHoldings(ctx, current)
	}
	if overlapsAny(cached.prefixes, prefix) {
		return fmt.Errorf("a root replica lists node %d as a holder of prefix %s", r.config.NodeID, prefix)
	}
	return cached.err
}

func (r *Reconciler) listHoldings(ctx context.Context, current *clustermap.Map) (prefixes []body.Prefix, err error) {
	var answeredNodeIDs []uint32
	for range 2 {
		nodeIDs := current.OrderReplicaNodes(clustermap.RootGroupID, r.drawRotation(), answeredNodeIDs...)
		if len(nodeIDs) == 0 {
			return nil, fmt.Errorf("the map of epoch %d has %d root replicas, expected 2", current.Epoch, len(answeredNodeIDs))
		}
		holdings, nodeID, err := r.config.Lister.ListHoldings(ctx, nodeIDs, holdingsTimeout)
		if err != nil {
			return nil, err
		}
		if holdings.Epoch < current.Epoch {
			return nil, fmt.Errorf("node %d has epoch %d, expected at least %d", nodeID, holdings.Epoch, current.Epoch)
		}
		if holdings.Epoch == current.Epoch && !holdings.EqualVT(current.ListHoldings(r.config.NodeID)) {
			r.isPlacementDisputed.Store(true)
		}
		for _, encoded := range holdings.Prefixes {
			prefix, err := body.DecodePrefix(encoded)
			if err != nil {
				return nil, err
			}
			prefixes = append(prefixes, prefix)
		}
		answeredNodeIDs = append(answeredNodeIDs, nodeID)
	}
	return prefixes, nil
}
