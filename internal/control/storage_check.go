package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	storageCheckProblemCode = "unusable_storage_node"
	storageCheckInterval    = time.Second
	storageCheckTimeout     = 3 * time.Second
	// minStorageFailureCount spans the time after which a node that has stopped is no longer up.
	minStorageFailureCount = 3
)

// checkStorageNodes reports a storage node that sends heartbeats but is of no use to a put, because its address or its
// key of receipts is wrong. Neither changes during an incarnation, so one that has passed is not called again.
func (n *controlNode) checkStorageNodes(ctx context.Context) {
	verifier := receipt.NewVerifier(n.Credentials.ListReceiptKeys()...)
	passedIncarnations, failureCounts := map[uint32]uint64{}, map[uint64]int{}
	for pace.Sleep(ctx, storageCheckInterval) {
		pending := slices.DeleteFunc(n.selectCheckedNodes(n.Maps.Get()), func(member *wire.Node) bool {
			return passedIncarnations[member.Id] == member.Incarnation
		})
		failures := make([]error, len(pending))
		var calls sync.WaitGroup
		for index, member := range pending {
			calls.Go(func() { failures[index] = n.checkStorageNode(ctx, verifier, member) })
		}
		calls.Wait()
		var reported error
		previousCounts := failureCounts
		failureCounts = map[uint64]int{}
		for index, member := range pending {
			if failures[index] == nil {
				passedIncarnations[member.Id] = member.Incarnation
				continue
			}
			failureCounts[member.Incarnation] = previousCounts[member.Incarnation] + 1
			if failureCounts[member.Incarnation] >= minStorageFailureCount {
				reported = failures[index]
			}
		}
		if reported == nil {
			n.Router.Problems.Clear(storageCheckProblemCode)
		} else {
			n.Router.Problems.Report(storageCheckProblemCode, reported.Error())
		}
	}
}

// selectCheckedNodes gives the root leader every storage node that is up. Another node needs one to check its own key.
func (n *controlNode) selectCheckedNodes(current *clustermap.Map) (selected []*wire.Node) {
	for _, nodeID := range slices.Sorted(maps.Keys(current.Nodes)) {
		if member := current.Nodes[nodeID]; member.Role == wire.Role_ROLE_STORAGE && current.IsUp(nodeID) {
			selected = append(selected, member)
		}
	}
	if n.leader.Load() == nil && len(selected) > 0 {
		return selected[int(n.Identity.NodeID)%len(selected):][:1]
	}
	return selected
}

func (n *controlNode) checkStorageNode(ctx context.Context, verifier *receipt.Verifier, member *wire.Node) error {
	ctx, cancel := context.WithTimeout(ctx, storageCheckTimeout)
	defer cancel()
	target := rpc.Target{Address: member.Address, NodeID: member.Id}
	signed, err := wire.SignEmptyClaim.Call(ctx, n.Client, target, &wire.Empty{})
	if err != nil {
		return fmt.Errorf("storage node %s does not answer at %s; check its --listen and --advertise, and the network: %w",
			member.Name, member.Address, err)
	}
	if !verifier.Verify(member.Id, receipt.Claim{}, signed.Signature) {
		return fmt.Errorf("storage node %s signs receipts with a key that this node lacks; "+
			"restart both with credentials from the newest copy of the authority", member.Name)
	}
	return nil
}
