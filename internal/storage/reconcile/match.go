package reconcile

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

// A fingerprint does not name a body to pull, and a local match does not exclude a second body with that fingerprint.
// So a member compares its matches with those of the placement group's other holders, and pulls what only they have.

const (
	// maxMatchedFingerprints bounds a request to 5 MiB, and its response to about 18.
	maxMatchedFingerprints = 1 << 19
	maxConcurrentMatches   = 4
	minMatchTimeout        = 2 * time.Second
	// The peer hashes each of its bodies, under a throttle that its own passes share.
	matchTimeoutPerFingerprint = 200 * time.Microsecond
	// Each comparison of an audit yields to repairs for at most this long, because its collection may have to make room on a disk.
	maxAuditYield = time.Minute
)

// MatchFingerprints serves wire.MatchFingerprints. It fails with rpc.CodeBusy while it serves too many others, which would
// exhaust the memory, and share the throttle until all of their callers had timed out.
func (r *Reconciler) MatchFingerprints(request *wire.MatchFingerprintsRequest) (*wire.MatchFingerprintsResponse, error) {
	prefix, err := body.DecodePrefix(request.Prefix)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	hasWrongSize := func(key []byte) bool { return len(key) != body.FingerprintKeySize }
	if len(request.Fingerprints)%body.FingerprintSize != 0 || slices.ContainsFunc(request.FingerprintKeys, hasWrongSize) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "fingerprints must have %d bytes each, and their keys %d", body.FingerprintSize, body.FingerprintKeySize)
	}
	// The cost is that of the node's own bodies, however few the fingerprints are.
	idCount := min(max(len(request.Fingerprints)/body.FingerprintSize, int(request.ProbedCount), int(r.copiesPerGroup.Load())), maxServedIDs)
	if err := r.matchAdmission.admitRequest(request, idCount, r.config.Runtime.Now()); err != nil {
		return nil, err
	}
	if request.ProbedCount > 0 {
		return &wire.MatchFingerprintsResponse{}, nil
	}
	defer r.matchAdmission.finishMatch(idCount)
	requested := fingerprintSet{values: appendFingerprints(nil, request.Fingerprints)}
	if !slices.IsSortedFunc(requested.values, body.CompareFingerprints) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "fingerprints must be in ascending order")
	}
	for _, key := range request.FingerprintKeys {
		requested.addKeys(body.FingerprintKey(key))
	}
	stored := r.matchCopies(prefix, newFingerprintIndex(requested), nil, nil)
	if bytes.Equal(stored.digest.Encode(), request.Digest) {
		return &wire.MatchFingerprintsResponse{}, nil
	}
	return &wire.MatchFingerprintsResponse{References: encodeReferences(r.sortReferences(stored.matches, prefix))}, nil
}

// storedMatches are the stored bodies that match a page, in no order.
type storedMatches struct {
	matches, unreadable []reference
	digest              body.SetDigest
}

// matchCopies hashes each stored body with the prefix. onMatch and onMismatch may be nil.
func (r *Reconciler) matchCopies(prefix body.Prefix, page *fingerprintIndex, onMatch func(position int), onMismatch func(body.StorageID),
) (stored storedMatches) {
	work := r.config.CPUThrottle.StartWork()
	defer work.Pause()
	copyCount := 0
	r.config.Store.VisitCopies(prefix, func(batch []segment.Copy) {
		if copyCount += len(batch); stored.matches == nil {
			stored.matches = make([]reference, 0, len(page.values))
		}
		for index := range batch {
			work.CountStep()
			candidate := &batch[index]
			if digest, isMatch := page.matchID(candidate.StorageID, onMatch); isMatch {
				stored.digest.Add(digest)
				stored.matches = append(stored.matches, reference{candidate.StorageID, candidate.Size})
				if candidate.IsUnreadable {
					stored.unreadable = append(stored.unreadable, reference{candidate.StorageID, candidate.Size})
				}
			} else if onMismatch != nil {
				onMismatch(candidate.StorageID)
			}
		}
	})
	if copyCount > 0 {
		r.copiesPerGroup.Store(int64(copyCount))
	}
	return stored
}

// silentPeers are the nodes whose MatchFingerprints has failed. They are not asked again, so that each costs one timeout.
type silentPeers struct {
	mutex   sync.Mutex
	nodeIDs []uint32
}

func (s *silentPeers) addNode(nodeID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodeIDs = append(s.nodeIDs, nodeID)
}

func (s *silentPeers) hasNode(nodeID uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.nodeIDs, nodeID)
}

// resolveFingerprints adds to each pass's missing bodies the absent ones that match its unresolved fingerprints. It leaves
// unresolved those that match no body of any node that answers.
func (r *Reconciler) resolveFingerprints(ctx context.Context, passes []*pass, policy sourcePolicy, silent *silentPeers) {
	r.config.Runtime.RunAll(len(passes), maxConcurrentMatches, func(index int) {
		current := passes[index]
		var remaining []body.Fingerprint
		for values := range slices.Chunk(current.unresolved.values, maxMatchedFingerprints) {
			page := newFingerprintIndex(fingerprintSet{current.unresolved.keys, values})
			remaining = append(remaining, r.resolvePage(ctx, current, page, policy, silent)...)
		}
		current.unresolved.values = remaining
	})
}

func (r *Reconciler) resolvePage(ctx context.Context, current *pass, page *fingerprintIndex, policy sourcePolicy, silent *silentPeers,
) (remaining []body.Fingerprint) {
	prefix, isResolved := current.order.prefix, make([]bool, len(page.values))
	markResolved := func(position int) { isResolved[position] = true }
	var onMismatch func(body.StorageID)
	if !current.hasMatchedCopies {
		current.hasMatchedCopies, onMismatch = true, func(id body.StorageID) { current.unmatched = append(current.unmatched, reference{id: id}) }
	}
	known := r.matchCopies(prefix, page, markResolved, onMismatch)
	current.missing, _ = mergeReferences(current.missing, r.sortReferences(known.unreadable, prefix))
	r.selectMatches(page, current.missing, markResolved) // A full reference may name the same body.
	request := buildMatchRequest(prefix, page)
	timeout := minMatchTimeout + time.Duration(max(len(page.values), current.listedCount))*matchTimeoutPerFingerprint
	clusterMap := r.config.GetMap()
	previousMembers := clusterMap.FindPlacementGroup(prefix.GetFirstID()).GetPreviousMembers()
	for _, nodeID := range r.listPeers(clusterMap, prefix.GetFirstID(), nil) {
		if !clusterMap.IsUp(nodeID) && policy == healthySources {
			continue
		}
		request.Digest = known.digest.Encode()
		theirs, isAnswered := r.fetchMatches(ctx, nodeID, request, timeout, silent)
		// The members' reports make a previous member drop its copies.
		if !isAnswered && clusterMap.IsUp(nodeID) && slices.Contains(previousMembers, nodeID) {
			current.isUncompared = true
		}
		if len(theirs) == 0 {
			continue
		}
		var gained []reference
		known.matches, gained = mergeReferences(r.sortReferences(known.matches, prefix), theirs)
		gained, digest := r.selectMatches(page, gained, markResolved)
		known.digest.Add(digest)
		current.missing, _ = mergeReferences(current.missing, r.selectAbsent(gained))
	}
	for position, fingerprint := range page.values {
		if !isResolved[position] {
			remaining = append(remaining, fingerprint)
		}
	}
	return remaining
}

func (r *Reconciler) selectMatches(page *fingerprintIndex, candidates []reference, onMatch func(position int)) (matches []reference, sum body.SetDigest) {
	work := r.config.CPUThrottle.StartWork()
	defer work.Pause()
	matches = selectItems(candidates, func(candidate reference) bool {
		work.CountStep()
		digest, isMatch := page.matchID(candidate.id, onMatch)
		if isMatch {
			sum.Add(digest)
		}
		return isMatch
	})
	return matches, sum
}

func buildMatchRequest(prefix body.Prefix, page *fingerprintIndex) *wire.MatchFingerprintsRequest {
	request := &wire.MatchFingerprintsRequest{Prefix: prefix.Encode(), Fingerprints: make([]byte, 0, len(page.values)*body.FingerprintSize)}
	for index := range page.keys {
		request.FingerprintKeys = append(request.FingerprintKeys, page.keys[index][:])
	}
	for index := range page.values {
		request.Fingerprints = append(request.Fingerprints, page.values[index][:]...)
	}
	return request
}

// fetchMatches returns nothing if the node's matches equal the caller's.
func (r *Reconciler) fetchMatches(ctx context.Context, nodeID uint32, request *wire.MatchFingerprintsRequest, timeout time.Duration,
	silent *silentPeers,
) (matches []reference, isAnswered bool) {
	if silent.hasNode(nodeID) {
		return nil, false
	}
	var response *wire.MatchFingerprintsResponse
	startedAt := r.config.Runtime.Now()
	// A request has megabytes, so its repetitions by all waiting nodes would saturate the link of the node that is already slowest.
	var probe *wire.MatchFingerprintsRequest
	err := r.retryWhileBusy(ctx, func() (err error) {
		request.IsAudit = r.config.Runtime.Now().Sub(startedAt) < maxAuditYield && r.hasOnlyAudits()
		if probe != nil {
			probe.IsAudit = request.IsAudit
			if _, err = r.config.Source.MatchFingerprints(ctx, nodeID, probe, timeout); err != nil {
				return err
			}
		}
		probe = &wire.MatchFingerprintsRequest{Prefix: request.Prefix, ProbedCount: uint32(len(request.Fingerprints) / body.FingerprintSize)}
		response, err = r.config.Source.MatchFingerprints(ctx, nodeID, request, timeout)
		return err
	})
	if err == nil {
		prefix, _ := body.DecodePrefix(request.Prefix)
		err = validateList(response.References, prefix)
	}
	if err != nil {
		r.Counters.FailedFetches.Add(1)
		r.config.Logger.Debug("cannot match fingerprints", "source_node_id", nodeID, "error", err)
		silent.addNode(nodeID)
		return nil, false
	}
	return appendReferences(nil, response.References), true
}
