package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// witnessQuorum of a group's 3 witnesses are written and read, so that both sets have one in common.
	witnessQuorum       = 2
	witnessCallTimeout  = 500 * time.Millisecond
	witnessPollInterval = time.Second
	// witnessReadTimeout is how long silent witnesses can delay a node that could otherwise serve.
	witnessReadTimeout = 2 * time.Second
)

// storageWitnesses keeps the position of each index group's last acknowledged write on storage nodes. Unlike a
// gateway's, that evidence of a rollback outlives a restart. Witnesses that fail cost the evidence, and no request.
type storageWitnesses struct {
	*node.Base
	// verifyCommit reports whether the local replica has a position, and otherwise makes it refuse requests.
	verifyCommit    func(groupID uint32, position *wire.CommitPosition) bool
	failingNodeIDs  sync.Map // the witnesses whose last RecordCommits failed
	hasPositions    atomic.Bool
	getReadDeadline func() time.Time // counts from its first call
}

func newStorageWitnesses(base *node.Base, verifyCommit func(uint32, *wire.CommitPosition) bool) *storageWitnesses {
	return &storageWitnesses{Base: base, verifyCommit: verifyCommit, getReadDeadline: sync.OnceValue(func() time.Time { return time.Now().Add(witnessReadTimeout) })}
}

// listWitnesses returns the members of one placement group that are up. A change of them causes a fence, which
// replaces the evidence that the previous members have.
func listWitnesses(current *clustermap.Map, groupID uint32) []uint32 {
	if len(current.PlacementGroups) == 0 {
		return nil
	}
	members := current.PlacementGroups[int(groupID)%len(current.PlacementGroups)].Members
	return slices.DeleteFunc(slices.Clone(members), func(nodeID uint32) bool { return !current.IsUp(nodeID) })
}

// recordCommit calls done once a quorum has saved position, or every witness has answered or is failing. It does not block.
func (w *storageWitnesses) recordCommit(groupID uint32, position *wire.CommitPosition, done func()) {
	current := w.Maps.Get()
	nodeIDs, awaitedCount := listWitnesses(current, groupID), 0
	results := make(chan error, len(nodeIDs))
	for _, nodeID := range nodeIDs {
		_, isFailing := w.failingNodeIDs.Load(nodeID)
		if !isFailing {
			awaitedCount++
		}
		w.sendPosition(current.GetTarget(nodeID), groupID, position, nil, func(err error) {
			if err != nil {
				w.failingNodeIDs.Store(nodeID, true)
			} else if isFailing {
				w.failingNodeIDs.Delete(nodeID)
			}
			if !isFailing {
				results <- err
			}
		})
	}
	go func() {
		waitForWitnessQuorum(results, awaitedCount)
		done()
	}()
}

// waitForWitnessQuorum receives up to awaitedCount results, until a quorum of them is nil.
func waitForWitnessQuorum(results <-chan error, awaitedCount int) {
	for savedCount := 0; awaitedCount > 0 && savedCount < witnessQuorum; awaitedCount-- {
		if <-results == nil {
			savedCount++
		}
	}
}

// sendPosition repeats its call once, if the witness has a position of another term that the local replica has too.
func (w *storageWitnesses) sendPosition(target rpc.Target, groupID uint32, position, verified *wire.CommitPosition, done func(error)) {
	request := &wire.WitnessedCommits{Positions: map[uint32]*wire.CommitPosition{groupID: position}, Incarnation: w.Incarnation}
	if verified != nil {
		request.VerifiedPositions = map[uint32]*wire.CommitPosition{groupID: verified}
	}
	wire.RecordCommits.Start(w.Client, target, request, nil, witnessCallTimeout, func(response *wire.WitnessedCommits, err error) {
		stored := response.GetPositions()[groupID]
		if stored == nil {
			done(err)
			return
		}
		go func() { // The verification may read the disk.
			if w.verifyCommit(groupID, stored) && verified == nil {
				w.sendPosition(target, groupID, position, stored, done)
			} else {
				done(fmt.Errorf("witness %d keeps entry %d of term %d", target.NodeID, stored.Index, stored.Term))
			}
		}()
	})
}

// awaitsPositions reports whether the witnesses may still show that the node has started on an old disk.
func (w *storageWitnesses) awaitsPositions() bool {
	return !w.hasPositions.Load() && w.Maps.Get().HasFeatureLevel(release.FeatureLevel2) && time.Now().Before(w.getReadDeadline())
}

// readPositions passes the witnesses' positions of groupIDs to record.
func (w *storageWitnesses) readPositions(ctx context.Context, groupIDs []uint32, record func(uint32, *wire.CommitPosition)) {
	current, hasAnswered := w.Maps.Get(), map[uint32]*atomic.Bool{}
	if !current.HasFeatureLevel(release.FeatureLevel2) {
		return
	}
	for _, groupID := range groupIDs {
		for _, nodeID := range listWitnesses(current, groupID) {
			hasAnswered[nodeID] = &atomic.Bool{}
		}
	}
	lacksQuorum := func(groupID uint32) bool {
		// A witness that is not up may be starting, so it does not lower the quorum.
		answered := slices.DeleteFunc(listWitnesses(current, groupID), func(nodeID uint32) bool { return !hasAnswered[nodeID].Load() })
		return len(current.PlacementGroups) > 0 && len(answered) < witnessQuorum
	}
	checkQuorums := func() {
		if !slices.ContainsFunc(groupIDs, lacksQuorum) {
			w.hasPositions.Store(true)
		}
	}
	checkQuorums()
	// The next round repeats a failed call.
	_ = pace.CallAll(ctx, pace.SystemRuntime{}, witnessCallTimeout, slices.Collect(maps.Keys(hasAnswered)), func(ctx context.Context, nodeID uint32) error {
		response, err := wire.ListCommits.Call(ctx, w.Client, current.GetTarget(nodeID), &wire.Empty{})
		if err == nil && response.Incarnation == current.Nodes[nodeID].Incarnation {
			for groupID, position := range response.Positions {
				record(groupID, position)
			}
			hasAnswered[nodeID].Store(true)
			checkQuorums()
		}
		return err
	})
}

// followWitnesses continues after the start, because a witness may have been down.
func (n *controlNode) followWitnesses(ctx context.Context) {
	for delay := time.Duration(0); pace.Sleep(ctx, delay); {
		groupIDs := slices.DeleteFunc(n.Maps.Get().ListIndexGroups(), func(groupID uint32) bool { return n.host.Replica(groupID) == nil })
		n.witnesses.readPositions(ctx, groupIDs, n.index.RecordWitnessedCommit)
		if delay = witnessPollInterval; !n.witnesses.hasPositions.Load() && !n.isHistoryVerified.Load() {
			delay = verificationRetryDelay
		}
	}
}
