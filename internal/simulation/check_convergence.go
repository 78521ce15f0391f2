package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	// Within settleTime after the faults, every request has ended and every TTL has elapsed.
	settleTime         = 2*requestTimeout + maxCommitStall + maxTTL
	convergenceTimeout = 3 * time.Minute
)

// checkConvergence heals every fault. Then every key must be readable, every referenced body must have
// a copy on exactly its members, and the replicas of each group must agree.
func (w *world) checkConvergence() (hasConverged bool) {
	w.healAll()
	w.faults.clockOffset, w.faults.commitStallRate, w.faults.commitReplyLossRate = 0, 0, 0
	w.RunFor(settleTime)
	if !w.resolveDigestConflict() {
		return false
	}
	w.runCheck(CompletePast, (*clientProcess).finishKeyHistories)
	w.runCheck(CompletePurge, (*clientProcess).verifyPurges)
	w.runCheck(Convergence, (*clientProcess).verifyCluster)
	w.keyHistories.settings = nil
	return len(w.result.Violations) == 0
}

// runCheck runs check as a client, and reports its error as a violation of invariant.
func (w *world) runCheck(invariant Invariant, check func(*clientProcess) error) {
	isFinished := false
	w.client.startCoroutine(func() {
		if err := check(w.client); err != nil {
			w.reportViolation(invariant, "%v\nmap: %v", err, w.oracle.root.Map.BuildDelta(0))
		}
		isFinished = true
	})
	if !w.RunUntil(2*convergenceTimeout, func() bool { return isFinished }) {
		w.reportViolation(Convergence, "the final checks did not finish within %s", 2*convergenceTimeout)
	}
}

func (c *clientProcess) verifyCluster() error {
	referenced, err := c.readAllKeys()
	if err != nil {
		return errors.Join(err, c.verifyGroups())
	}
	for deadline := c.Now().Add(convergenceTimeout); ; c.sleepFor(time.Second) {
		if len(c.faults.groupsWithoutReferences) > 0 {
			c.requestScrubs()
		}
		if err = c.verifyGroups(); err == nil {
			err = c.verifyPlacement(referenced)
		}
		if err == nil {
			err = errors.Join(c.verifyIndexReplicas(referenced), c.verifyReplicaIntegrity(), c.verifyMigration())
		}
		if err == nil || c.Now().After(deadline) {
			return err
		}
	}
}

// readAllKeys returns the bodies that the keys reference.
func (c *clientProcess) readAllKeys() (map[body.StorageID]bool, error) {
	referenced := map[body.StorageID]bool{}
	for _, key := range c.history.keys {
		switch head, err := c.executeGet(key, true); {
		case err != nil:
			return nil, fmt.Errorf("key %q is unavailable %s after the faults: %w", key, settleTime, err)
		case head == nil:
		case c.findWriter(head).ttl != 0 || head.ExpiresAtMs != 0 && c.findWriter(head).kind != kindExpiryUpdate:
			return nil, fmt.Errorf("key %q has not expired: now_ms=%d, head %v", key, c.Now().UnixMilli(), head)
		default:
			referenced[head.GetBodyRef().StorageID] = true
		}
	}
	for _, target := range c.history.counters {
		if head, err := c.readCounter(target); err != nil {
			return nil, err
		} else if head != nil {
			referenced[head.GetBodyRef().StorageID] = true
		}
	}
	for keys := range slices.Chunk(c.history.keys, keysPerTenant) {
		if err := c.executeScan(keys[0]); err != nil {
			return nil, fmt.Errorf("the final scan failed: %w", err)
		}
	}
	return referenced, nil
}

// verifyGroups requires every Raft group to run exactly the voters of the map, with equal root states.
func (w *world) verifyGroups() (err error) {
	newest, move := w.oracle.root, decodeMoveRecord(w.oracle.root)
	for _, n := range w.nodes {
		if n.process == nil || n.duplicate != nil {
			return fmt.Errorf("%s has no process or two, expected one", n.name)
		}
	}
	if move.Number != 0 && !move.IsFinished || slices.ContainsFunc(move.ConcurrentMoves, func(other *wire.MoveRecord) bool { return !other.IsFinished }) {
		err = fmt.Errorf("range move %v is unfinished", move)
	}
	for _, groupID := range slices.Sorted(maps.Keys(newest.Map.Groups)) {
		group := newest.Map.Groups[groupID]
		if group.Phase != wire.GroupPhase_GROUP_PHASE_STABLE {
			err = errors.Join(err, fmt.Errorf("group %d is in phase %s", groupID, group.Phase))
		}
		for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
			if failure := verifyReplica(n.process.control.host.Replica(groupID), root.FindReplica(group.Voters, n.id), group); failure != nil {
				err = errors.Join(err, fmt.Errorf("group %d on %s: %w", groupID, n.name, failure))
			} else if groupID == clustermap.RootGroupID && root.FindReplica(group.Voters, n.id) != 0 {
				state := n.process.control.rootMachine.GetState()
				if !state.Header.EqualVT(newest.Header) || !state.Moves.EqualVT(newest.Moves) || !slices.EqualFunc(state.Progress, newest.Progress, (*root.Progress).EqualVT) {
					err = errors.Join(err, fmt.Errorf("the root state of %s differs from the newest one", n.name))
				}
			}
		}
	}
	return err
}

// verifyReplica takes expectedID 0 for a node that must run no replica.
func verifyReplica(replica *consensus.Replica, expectedID uint64, group *wire.Group) error {
	if replica == nil {
		if expectedID != 0 {
			return fmt.Errorf("replica %#x is not running", expectedID)
		}
		return nil
	}
	status := replica.Status()
	if replica.ID() != expectedID || !status.IsCaughtUp || status.LeaderNode == 0 || !slices.Equal(status.Membership.Voters, group.Voters) {
		return fmt.Errorf("replica %#x has status %+v, expected replica %#x with a leader and voters %v", replica.ID(), *status, expectedID, group.Voters)
	}
	return nil
}

func (w *world) verifyPlacement(referenced map[body.StorageID]bool) (err error) {
	state := w.oracle.root
	for index, group := range state.Map.PlacementGroups {
		if state.IsDegraded(index) || len(group.PreviousMembers) > 0 {
			err = errors.Join(err, fmt.Errorf("placement group %d is degraded or has previous members: %v, %v", index, group, state.Progress[index]))
		}
	}
	for _, n := range w.listNodes(wire.Role_ROLE_STORAGE) {
		expected := slices.DeleteFunc(listSortedIDs(referenced), func(id body.StorageID) bool {
			return !slices.Contains(state.Map.FindPlacementGroup(id).Members, n.id)
		})
		store := n.process.storage.store
		for _, id := range expected {
			_, failure := store.Verify(id)
			err = errors.Join(err, failure)
		}
		if stored := store.List(body.Prefix{}); !slices.Equal(stored, expected) {
			err = errors.Join(err, fmt.Errorf("%s has the bodies %.8s, expected %.8s", n.name, stored, expected))
		}
	}
	return err
}

// verifyIndexReplicas requires equal spans, references and keys on all replicas of each index group.
func (c *clientProcess) verifyIndexReplicas(referenced map[body.StorageID]bool) error {
	var hashes [][]byte
	for _, id := range listSortedIDs(referenced) {
		hashes = append(hashes, id[:])
	}
	for _, groupID := range c.oracle.root.Map.ListIndexGroups() {
		list := &wire.ListReferencesRequest{GroupId: groupID, Prefixes: []uint32{body.Prefix{}.Encode()}}
		if err := errors.Join(compareReplicas(c.process, groupID, listReferencesMethod, list),
			compareReplicas(c.process, groupID, findKeysMethod, &wire.FindKeysRequest{GroupId: groupID, StorageIds: hashes})); err != nil {
			return err
		}
	}
	return nil
}

func compareReplicas[Q message[Q], R interface {
	message[R]
	EqualVT(R) bool
}](caller *process, groupID uint32, read method[Q, R], request Q) error {
	var first R
	for index, nodeID := range root.ListReplicaNodes(caller.oracle.root.Map.Groups[groupID].ReplicaIds) {
		switch response, err := read.call(caller, nodeID, request, attemptTimeout); {
		case err != nil:
			return fmt.Errorf("read group %d on node %d: %w", groupID, nodeID, err)
		case index == 0:
			first = response
		case !response.EqualVT(first):
			return fmt.Errorf("group %d has %v on node %d, and %v on its first replica", groupID, response, nodeID, first)
		}
	}
	return nil
}
