package reconcile

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	encodedReferenceSize = body.StorageIDSize + 4
	maxConcurrentLists   = 16
	// The timeout doubles with each failed pass of an order, in case a group is slow and not unreachable.
	// A new order starts with the shortest, so that a long outage does not delay its pulls.
	minListTimeout   = 4 * time.Second
	maxListDoublings = 3
	// A call that outlasts a third of its timeout is repeated on another replica, which would double the scans of large groups.
	listTimeoutPerReference = 40 * time.Microsecond
	// After a call that took this long to fail, passes skip the group for as long. A faster refusal, as from a
	// control node that is starting, blocks no pass, whereas each skip fails one and doubles its retry delay.
	groupRetryDelay = time.Second
	// The wait for a busy server doubles from minBusyDelay, up to maxBusyDoublings times.
	minBusyDelay     = 50 * time.Millisecond
	maxBusyDoublings = 5
	// A list that does not cover the key space is read again after this long: a range was moving.
	relistDelay    = 100 * time.Millisecond
	maxRelistCount = 2
)

// listQuery has the options of a wire.ListReferencesRequest.
type listQuery struct {
	epochFloor, minSharedFloor, recentFloor uint64
	omitsUnownedKeys                        bool
}

// referenceList holds the references of one placement group.
type referenceList struct {
	pass         *pass
	references   []reference    // sorted and distinct
	fingerprints fingerprintSet // of the bodies that references need not name
	// fencedSnapshots are the snapshots that had applied the pass's floor. A snapshot with a
	// lower floor contributes references, but may lack a put that is not pinned either.
	fencedSnapshots []ReplicaResponse
	isComplete      bool
}

// hasBody reports whether a head may need the body. fingerprints is the index of l.fingerprints.
func (l *referenceList) hasBody(id body.StorageID, fingerprints *fingerprintIndex) bool {
	_, isListed := slices.BinarySearchFunc(l.references, reference{id: id}, compareReferences)
	if !isListed {
		_, isListed = fingerprints.matchID(id, nil)
	}
	return isListed
}

// groupAnswer is what one snapshot says about one prefix.
type groupAnswer struct {
	encodedReferences, encodedFingerprints []byte
	snapshot                               ReplicaResponse
}

func (r *Reconciler) getListTimeout(passes []*pass) time.Duration {
	doublingCount := maxListDoublings
	for _, current := range passes {
		doublingCount = min(doublingCount, current.failureCount)
	}
	return minListTimeout<<doublingCount + time.Duration(r.copiesPerGroup.Load())*listTimeoutPerReference
}

// isAwaitedGroupFailing asks for one prefix, if all passes await a group. Until it answers, no list could be complete.
func (r *Reconciler) isAwaitedGroupFailing(ctx context.Context, passes []*pass, epochFloor uint64) bool {
	current, groupID := r.config.GetMap(), passes[0].failedGroupID
	if current.Groups[groupID] == nil || slices.ContainsFunc(passes, func(other *pass) bool { return other.failedGroupID == 0 }) {
		return false
	}
	nodeIDs := current.OrderReplicaNodes(groupID, r.drawRotation())
	return len(r.queryGroup(ctx, groupID, nodeIDs, []body.Prefix{passes[0].order.prefix}, listQuery{epochFloor: epochFloor}, r.getListTimeout(passes))) == 0
}

// listReferences returns one list per pass, and the replicas that answered, none of which is in excluded.
// A group that does not answer leaves the lists incomplete.
func (r *Reconciler) listReferences(ctx context.Context, passes []*pass, query listQuery, excluded replicaSet) ([]referenceList, replicaSet) {
	lists := make([]referenceList, len(passes))
	for index, current := range passes {
		lists[index].pass = current
	}
	selector := r.newSelector(passes, query, excluded)
	timeout := r.getListTimeout(passes)
	for relistCount := 0; ; relistCount++ {
		var prefixes []body.Prefix
		var incomplete []*referenceList
		for index := range lists {
			if !lists[index].isComplete {
				prefixes, incomplete = append(prefixes, passes[index].order.prefix), append(incomplete, &lists[index])
			}
		}
		if len(prefixes) == 0 || relistCount > 0 && !r.config.Runtime.Sleep(ctx, relistDelay) {
			return lists, selector.answered
		}
		haveAllAnswered := r.extendLists(ctx, selector, prefixes, incomplete, query, timeout)
		query.minSharedFloor = 0
		if !haveAllAnswered || relistCount == maxRelistCount {
			return lists, selector.answered
		}
	}
}

// confirmLists merges a second list, from replicas outside answered, into each complete one of lists, and returns
// the references that each has gained. A list stays complete only if the second one is complete by itself.
// One damaged replica contributes to at most one of the two, so the union lacks no reference.
func (r *Reconciler) confirmLists(ctx context.Context, passes []*pass, lists []referenceList, query listQuery, answered replicaSet) []referenceList {
	var indexes []int
	var completePasses []*pass
	for index, list := range lists {
		if list.isComplete {
			indexes, completePasses = append(indexes, index), append(completePasses, passes[index])
		}
	}
	var secondLists []referenceList
	// A range that moves between the lists may be listed by one node twice. Failing the pass would repeat both after a delay.
	for excluded, relistCount, hasExcluded := maps.Clone(answered), 0, true; hasExcluded && relistCount <= maxRelistCount; relistCount++ {
		secondLists, _ = r.listReferences(ctx, completePasses, query, excluded)
		hasExcluded = false
		for position, index := range indexes {
			hasExcluded = excluded.addCommonSources(lists[index].fencedSnapshots, secondLists[position].fencedSnapshots) || hasExcluded
		}
	}
	gained := make([]referenceList, len(lists))
	for position, index := range indexes {
		list, second := &lists[index], secondLists[position]
		list.references, gained[index].references = mergeReferences(list.references, second.references)
		gained[index].fingerprints.values = list.fingerprints.merge(second.fingerprints)
		gained[index].fingerprints.keys = list.fingerprints.keys
		list.isComplete = second.isComplete && !hasCommonSource(list.fencedSnapshots, second.fencedSnapshots)
	}
	return gained
}

// extendLists adds one answer of every index group to each list.
func (r *Reconciler) extendLists(ctx context.Context, selector *replicaSelector, prefixes []body.Prefix, lists []*referenceList,
	query listQuery, timeout time.Duration,
) (haveAllAnswered bool) {
	current := r.config.GetMap()
	groupIDs := current.ListIndexGroups()
	answers := make([][]groupAnswer, len(groupIDs))
	r.config.Runtime.RunAll(len(groupIDs), maxConcurrentLists, func(index int) {
		// Nodes start at different groups, so that a repair storm does not arrive at one group after another.
		index = (index + int(r.config.NodeID)) % len(groupIDs)
		answers[index] = r.queryGroup(ctx, groupIDs[index], selector.listCandidates(current, groupIDs[index]), prefixes, query, timeout)
	})
	haveAllAnswered = true
	for index, list := range lists {
		work := r.config.CPUThrottle.StartWork()
		for groupIndex, groupAnswers := range answers {
			if index >= len(groupAnswers) {
				haveAllAnswered = false
				continue
			}
			answer := groupAnswers[index]
			selector.recordAnswer(groupIDs[groupIndex], answer.snapshot.NodeID)
			list.references = appendReferences(list.references, answer.encodedReferences)
			list.fingerprints.addList(answer.snapshot.FingerprintKey, answer.encodedFingerprints)
			list.pass.recordAnswer(answer.snapshot.ListReferencesResponse, query)
			if answer.snapshot.EpochFloor >= query.epochFloor {
				list.fencedSnapshots = append(list.fencedSnapshots, answer.snapshot)
			}
		}
		work.Pause()
		list.references = r.sortReferences(list.references, prefixes[index])
		r.Counters.ListedReferences.Add(int64(len(list.references) + len(list.fingerprints.values)))
	}
	markCompleteLists(lists)
	return haveAllAnswered
}

// markCompleteLists checks each run of lists with the same snapshots once, because they can own thousands of spans.
func markCompleteLists(lists []*referenceList) {
	for index, list := range lists {
		if index > 0 && slices.Equal(list.fencedSnapshots, lists[index-1].fencedSnapshots) {
			list.isComplete = lists[index-1].isComplete
		} else {
			list.isComplete = coversKeySpace(list.fencedSnapshots)
		}
	}
}

// coversKeySpace reports whether one of snapshots owns each index key.
func coversKeySpace(snapshots []ReplicaResponse) bool {
	var spans []*wire.Span
	for _, snapshot := range snapshots {
		spans = append(spans, snapshot.OwnedSpans...)
	}
	slices.SortFunc(spans, func(a, b *wire.Span) int { return bytes.Compare(a.Start, b.Start) })
	var coveredEnd []byte
	for _, span := range spans {
		switch {
		case bytes.Compare(span.Start, coveredEnd) > 0:
			return false
		case len(span.End) == 0:
			return true
		case bytes.Compare(span.End, coveredEnd) > 0:
			coveredEnd = span.End
		}
	}
	return false
}

// queryGroup returns answers for the first prefixes: for all of them, unless the group failed.
func (r *Reconciler) queryGroup(ctx context.Context, groupID uint32, nodeIDs []uint32, prefixes []body.Prefix, query listQuery, timeout time.Duration,
) (answers []groupAnswer) {
	for len(prefixes) > 0 && len(nodeIDs) > 0 && r.groups.tryStartCall(groupID, r.config.Runtime.Now(), timeout) {
		request := &wire.ListReferencesRequest{
			GroupId: groupID, FencedFloor: query.epochFloor, MinSharedFloor: query.minSharedFloor, RecentFloor: query.recentFloor,
			OmitsUnownedKeys: query.omitsUnownedKeys,
		}
		for _, prefix := range prefixes {
			request.Prefixes = append(request.Prefixes, prefix.Encode())
		}
		startedAt := r.config.Runtime.Now()
		var response ReplicaResponse
		err := r.retryWhileBusy(ctx, func() (err error) {
			response, err = r.config.Lister.ListReferences(ctx, nodeIDs, request, timeout)
			return err
		})
		if err == nil {
			err = validateReferences(response.ListReferencesResponse, prefixes)
		}
		now := r.config.Runtime.Now()
		r.groups.finishCall(groupID, now, err != nil && now.Sub(startedAt) >= groupRetryDelay)
		if err != nil {
			r.Counters.FailedListings.Add(1)
			r.config.Logger.Debug("cannot list references", "group_id", groupID, "error", err)
			break
		}
		response.groupID = groupID
		for index, encoded := range response.References {
			answer := groupAnswer{encodedReferences: encoded, snapshot: response}
			if len(response.Fingerprints) > 0 {
				answer.encodedFingerprints = response.Fingerprints[index]
			}
			answers = append(answers, answer)
		}
		prefixes = prefixes[len(response.References):]
		position := slices.Index(nodeIDs, response.NodeID)
		nodeIDs[0], nodeIDs[position] = nodeIDs[position], nodeIDs[0]
	}
	return answers
}

// retryWhileBusy repeats call while its server is busy. To fail instead would discard the answers of all other servers,
// and the repeated pass would keep them busy.
func (r *Reconciler) retryWhileBusy(ctx context.Context, call func() error) error {
	// The delays differ by node, so that nodes that were refused together do not return together.
	baseDelay := minBusyDelay + minBusyDelay*time.Duration(r.config.NodeID%16)/16
	for attempt := 0; ; attempt++ {
		err := call()
		if err == nil || rpc.Classify(err).Code != rpc.CodeBusy || !r.config.Runtime.Sleep(ctx, baseDelay<<min(attempt, maxBusyDoublings)) {
			return err
		}
	}
}

// validateReferences rejects a malformed response, which must not lead to a deletion.
func validateReferences(response *wire.ListReferencesResponse, prefixes []body.Prefix) error {
	if count := len(response.References); count == 0 || count > len(prefixes) {
		return fmt.Errorf("response has %d reference lists, expected 1 to %d", count, len(prefixes))
	}
	for index, list := range response.References {
		if err := validateList(list, prefixes[index]); err != nil {
			return err
		}
	}
	return validateFingerprints(response, prefixes)
}

func validateList(list []byte, prefix body.Prefix) error {
	for encoded := range slices.Chunk(list, encodedReferenceSize) {
		if len(encoded) != encodedReferenceSize || !prefix.Contains(body.StorageID(encoded)) {
			return fmt.Errorf("reference %x is truncated or outside prefix %s", encoded, prefix)
		}
	}
	return nil
}
