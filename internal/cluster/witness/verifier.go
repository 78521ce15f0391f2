package witness

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	retryDelay = 50 * time.Millisecond
	// gatewayTimeout is how long after its start a node waits for the first report of a gateway that is up in its map.
	gatewayTimeout = time.Second
	// catchUpTimeout is how long an index replica that has not caught up can delay the confirmation of the history.
	catchUpTimeout = 3 * time.Second
)

// Verifier decides when a control node has the evidence against its own disk. It is safe for concurrent use.
//
// A node is verified, for the life of its process, once both of these hold:
//
//   - Storage nodes have confirmed a map in which the process is registered, or its map is as new as a verified peer's.
//     The second lets a node restart while the root group has no majority.
//   - It has the newest positions of each of its groups (see survey), and has given the gateways time to report theirs.
type Verifier struct {
	*survey
	isVerified         atomic.Bool
	reportedGatewayIDs sync.Map
	surveyedGroupIDs   sync.Map
	getStartTime       func() time.Time     // that of its first call
	waitStartTimes     map[uint32]time.Time // by group id, used only by FollowWitnesses
}

// NewVerifier returns the verifier of a process that has just started.
func NewVerifier(options Options) *Verifier {
	return &Verifier{survey: newSurvey(options), getStartTime: sync.OnceValue(options.Runtime.Now)}
}

// IsVerified reports whether the node may serve the groups that lack no recorded position.
func (v *Verifier) IsVerified() bool { return v.isVerified.Load() }

// IsGroupVerified also requires the newest positions of a group whose replica the node has got since its verification.
// That replica may be a copy of restored ones.
func (v *Verifier) IsGroupVerified(groupID uint32) bool {
	return v.IsVerified() && v.checkSurvey(groupID)
}

// checkSurvey reports whether the group's survey has ever been complete, so a later change of witnesses blocks nothing.
func (v *Verifier) checkSurvey(groupID uint32) bool {
	_, isSurveyed := v.surveyedGroupIDs.Load(groupID)
	if !isSurveyed && v.isComplete(v.Maps.Get(), groupID) {
		v.surveyedGroupIDs.Store(groupID, true)
		return true
	}
	return isSurveyed
}

func (v *Verifier) checkSurveys() {
	for _, groupID := range v.listLocalGroups(v.Maps.Get()) {
		v.checkSurvey(groupID)
	}
}

func (v *Verifier) listUnverifiedGroups() []uint32 {
	return slices.DeleteFunc(v.listLocalGroups(v.Maps.Get()), v.IsGroupVerified)
}

// updateWaitingGroups returns the groups that have been unverified for longer than problemDelay.
func (v *Verifier) updateWaitingGroups() (overdueGroupIDs []uint32) {
	now, startTimes := v.Runtime.Now(), map[uint32]time.Time{}
	for _, groupID := range v.listUnverifiedGroups() {
		startTimes[groupID] = cmp.Or(v.waitStartTimes[groupID], now)
		if now.Sub(startTimes[groupID]) > problemDelay {
			overdueGroupIDs = append(overdueGroupIDs, groupID)
		}
	}
	v.waitStartTimes = startTimes
	return overdueGroupIDs
}

// forgetRemovedGroups makes a group that returns to this node need a new survey.
func (v *Verifier) forgetRemovedGroups() {
	for key := range v.answers.Range {
		if !v.Replicas.HasReplica(key.(answer).groupID) {
			v.answers.Delete(key)
		}
	}
	for _, groupIDs := range []*sync.Map{&v.skippedIDs, &v.surveyedGroupIDs} {
		for groupID := range groupIDs.Range {
			if !v.Replicas.HasReplica(groupID.(uint32)) {
				groupIDs.Delete(groupID)
			}
		}
	}
}

// RecordReport takes the positions of a gateway, by group id.
func (v *Verifier) RecordReport(gatewayID uint32, positions map[uint32]*wire.CommitPosition) {
	for groupID, position := range positions {
		v.Replicas.FindLedger(groupID).RecordPosition(position)
	}
	v.reportedGatewayIDs.Store(gatewayID, true)
}

// SkipWitnesses ends the wait of the node's current replicas for silent witnesses, whose positions still count when they
// answer. A later replica waits again, because the operator has not vouched for the disks that it is copied from.
func (v *Verifier) SkipWitnesses() {
	for _, groupID := range v.listUnverifiedGroups() {
		v.skippedIDs.Store(groupID, true)
	}
}

// CanConfirmHistory is false after a restart of all control nodes, while they may be restored. Storage nodes that acted
// on the restored root group would contradict the newest disks when those return.
func (v *Verifier) CanConfirmHistory() bool {
	mayBeRestored := func(groupID uint32) bool {
		positions := v.Replicas.FindLedger(groupID).ListUnverified()
		return len(positions) > 0 && (v.Replicas.IsCaughtUp(groupID) || v.getUptime() < catchUpTimeout) && !v.Replicas.HasCommits(groupID, positions...)
	}
	return v.IsVerified() || !v.awaitsEvidence() && !slices.ContainsFunc(v.Maps.Get().ListIndexGroups(), mayBeRestored)
}

// VerifyHistory returns once the node is verified, or ctx has ended.
func (v *Verifier) VerifyHistory(ctx context.Context) {
	v.getStartTime()
	for !v.hasConfirmedMap() && !v.followVerifiedPeer(ctx) {
		if !v.Runtime.Sleep(ctx, retryDelay) {
			return
		}
	}
	for v.awaitsEvidence() {
		if !v.Runtime.Sleep(ctx, retryDelay) {
			return
		}
	}
	v.checkSurveys()
	v.isVerified.Store(true)
}

// FollowWitnesses reads their positions until ctx ends. It continues on a verified node, because a witness may have been down.
func (v *Verifier) FollowWitnesses(ctx context.Context) {
	for delay := time.Duration(0); v.Runtime.Sleep(ctx, delay); {
		v.forgetRemovedGroups()
		v.requestPositions()
		v.reportSilentWitnesses(v.updateWaitingGroups())
		delay = pollInterval
		if !v.IsVerified() && v.getUptime() < problemDelay {
			delay = retryDelay
		}
	}
}

func (v *Verifier) getUptime() time.Duration { return v.Runtime.Now().Sub(v.getStartTime()) }

func (v *Verifier) awaitsEvidence() bool { return v.awaitsPositions() || v.awaitsGateways() }

// awaitsGateways reports whether a gateway may still present writes that the node lacked at its start.
func (v *Verifier) awaitsGateways() bool {
	current := v.Maps.Get()
	for nodeID, node := range current.Nodes {
		if _, hasReported := v.reportedGatewayIDs.Load(nodeID); !hasReported && node.Role == wire.Role_ROLE_GATEWAY && current.IsUp(nodeID) {
			return v.getUptime() < gatewayTimeout
		}
	}
	return false
}

func (v *Verifier) hasConfirmedMap() bool {
	current := v.Maps.Get()
	return current.IsTrusted() && v.isRegistered(current)
}

// followVerifiedPeer reports whether a random control node is verified, and this node's map is now at least as new as its.
func (v *Verifier) followVerifiedPeer(ctx context.Context) bool {
	peerIDs := v.listControlPeers(v.Maps.Get())
	if len(peerIDs) == 0 {
		return false
	}
	ctx, cancel := v.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := v.FetchMap(ctx, peerIDs[v.DrawIndex(len(peerIDs))])
	return err == nil && response.IsHistoryVerified
}

func (v *Verifier) listControlPeers(current *clustermap.Map) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(current.Nodes)), func(nodeID uint32) bool {
		node := current.Nodes[nodeID]
		return node.Role != wire.Role_ROLE_CONTROL || node.State == wire.NodeState_NODE_STATE_REMOVED || nodeID == v.NodeID
	})
}
