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
)

// A fingerprint does not name a body to pull, and a local match does not exclude a second body with that fingerprint.
// So a member compares its matches with those of the placement group's other holders, and pulls what only they have.

const (
	// maxMatchedFingerprints bounds a request to 5 MiB, and its response to about 18.
	maxMatchedFingerprints = 1 << 19
	maxConcurrentMatches   = 4
	minMatchTimeout        = 2 * time.Second
	// The peer hashes each of its bodies, under a throttle.
	matchTimeoutPerFingerprint = 50 * time.Microsecond
)

// MatchFingerprints serves wire.MatchFingerprints.
func (r *Reconciler) MatchFingerprints(request *wire.MatchFingerprintsRequest) (*wire.MatchFingerprintsResponse, error) {
	prefix, err := body.DecodePrefix(request.Prefix)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	hasWrongSize := func(key []byte) bool { return len(key) != body.FingerprintKeySize }
	if len(request.Fingerprints)%body.FingerprintSize != 0 || slices.ContainsFunc(request.FingerprintKeys, hasWrongSize) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "fingerprints must have %d bytes each, and their keys %d", body.FingerprintSize, body.FingerprintKeySize)
	}
	var requested fingerprintSet
	for _, key := range request.FingerprintKeys {
		requested.addKeys(body.FingerprintKey(key))
	}
	requested.values = appendFingerprints(nil, request.Fingerprints)
	matches := r.listMatches(prefix, &requested, nil)
	if bytes.Equal(computeDigest(matches), request.Digest) {
		return &wire.MatchFingerprintsResponse{}, nil
	}
	r.fillSizes(matches)
	return &wire.MatchFingerprintsResponse{References: encodeReferences(matches)}, nil
}

// listMatches returns the stored bodies that match set, in order and without sizes.
func (r *Reconciler) listMatches(prefix body.Prefix, set *fingerprintSet, onMatch func(position int)) (matches []reference) {
	ids := r.config.Store.List(prefix)
	work := r.config.CPUThrottle.StartWork()
	defer work.Pause()
	matches = make([]reference, 0, min(len(ids), len(set.values)))
	for _, id := range ids {
		work.CountStep()
		if set.matchID(id, onMatch) {
			matches = append(matches, reference{id: id})
		}
	}
	return matches
}

func (r *Reconciler) fillSizes(stored []reference) {
	for index := range stored {
		size, _ := r.config.Store.Size(stored[index].id)
		stored[index].size = uint32(size)
	}
}

func computeDigest(matches []reference) []byte {
	digest := body.Sum(concatenateIDs(matches))
	return digest[:]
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
			page := fingerprintSet{current.unresolved.keys, values}
			remaining = append(remaining, r.resolvePage(ctx, current, &page, policy, silent)...)
		}
		current.unresolved.values = remaining
	})
}

func (r *Reconciler) resolvePage(ctx context.Context, current *pass, page *fingerprintSet, policy sourcePolicy, silent *silentPeers,
) (remaining []body.Fingerprint) {
	prefix, isResolved := current.order.prefix, make([]bool, len(page.values))
	markResolved := func(position int) { isResolved[position] = true }
	matches := r.listMatches(prefix, page, markResolved)
	unreadable := r.selectAbsent(matches)
	r.fillSizes(unreadable)
	current.missing, _ = mergeReferences(current.missing, unreadable)
	r.selectMatches(page, current.missing, markResolved) // A full reference may name the same body.
	request := buildMatchRequest(prefix, page)
	timeout := minMatchTimeout + time.Duration(max(len(page.values), current.listedCount))*matchTimeoutPerFingerprint
	clusterMap := r.config.GetMap()
	previousMembers := clusterMap.FindPlacementGroup(prefix.GetFirstID()).GetPreviousMembers()
	for _, nodeID := range r.listPeers(clusterMap, prefix.GetFirstID(), nil) {
		if !clusterMap.IsUp(nodeID) && policy == healthySources {
			continue
		}
		request.Digest = computeDigest(matches)
		theirs, isAnswered := r.fetchMatches(ctx, nodeID, request, timeout, silent)
		// The members' reports make a previous member drop its copies.
		if !isAnswered && clusterMap.IsUp(nodeID) && slices.Contains(previousMembers, nodeID) {
			current.isUncompared = true
		}
		var gained []reference
		matches, gained = mergeReferences(matches, theirs)
		current.missing, _ = mergeReferences(current.missing, r.selectAbsent(r.selectMatches(page, gained, markResolved)))
	}
	current.matches, _ = mergeReferences(current.matches, matches)
	for position, fingerprint := range page.values {
		if !isResolved[position] {
			remaining = append(remaining, fingerprint)
		}
	}
	return remaining
}

func (r *Reconciler) selectMatches(page *fingerprintSet, candidates []reference, onMatch func(position int)) (matches []reference) {
	work := r.config.CPUThrottle.StartWork()
	defer work.Pause()
	for _, candidate := range candidates {
		work.CountStep()
		if page.matchID(candidate.id, onMatch) {
			matches = append(matches, candidate)
		}
	}
	return matches
}

func buildMatchRequest(prefix body.Prefix, page *fingerprintSet) *wire.MatchFingerprintsRequest {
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
	response, err := r.config.Source.MatchFingerprints(ctx, nodeID, request, timeout)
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
