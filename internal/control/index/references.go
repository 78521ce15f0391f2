package index

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// ListReferences serves wire.ListReferences.
func (s *Service) ListReferences(request *wire.ListReferencesRequest, reply func(*wire.ListReferencesResponse, error)) {
	serveScan(s, request.GroupId, reply, func(read *state.Snapshot) (*wire.ListReferencesResponse, error) {
		response := &wire.ListReferencesResponse{EpochFloor: read.EpochFloor, OwnedSpans: read.GetOwnedSpans(), FencedFloor: request.FencedFloor}
		prefixes, err := decodePrefixes(request)
		if err != nil {
			return nil, err
		}
		listPrefix, err := s.prepareLists(request, read, prefixes, response)
		if err != nil {
			return nil, err
		}
		for index, byteCount := 0, 0; index < len(prefixes) && byteCount < state.MaxReferenceBytes; index++ {
			listed, err := listPrefix(index)
			if err != nil {
				return nil, err
			}
			references, fingerprints := listed.references, listed.fingerprints
			response.References = append(response.References, references)
			if response.FingerprintKey != nil {
				response.Fingerprints = append(response.Fingerprints, fingerprints)
			}
			response.FencedFloor = min(response.FencedFloor, listed.fencedFloor)
			byteCount += len(references) + len(fingerprints)
			s.metrics.listedReferences.Add(listed.countReferences())
		}
		return response, s.checkIndependence(request.GroupId)
	})
}

// prepareLists sets the fields of response that describe all lists, and returns a function that lists one of prefixes.
func (s *Service) prepareLists(request *wire.ListReferencesRequest, read *state.Snapshot, prefixes []body.Prefix, response *wire.ListReferencesResponse,
) (listPrefix func(index int) (referenceScan, error), err error) {
	if request.RecentFloor != 0 {
		lists, isComplete := read.ListRecentReferences(prefixes, request.RecentFloor)
		response.LacksRecentCommits = !isComplete
		return func(index int) (referenceScan, error) {
			return referenceScan{references: lists[index], fencedFloor: request.FencedFloor}, nil
		}, nil
	}
	scanner := &prefixScanner{service: s, request: request, read: read}
	if read.HasFeatureLevel(release.FeatureLevel3) {
		key := read.GetFingerprintKey()
		response.FingerprintKey = key[:]
	}
	if request.OmitsUnownedKeys && response.FingerprintKey != nil {
		scanner.omitted, err = read.ListUnownedReferences()
	}
	return func(index int) (referenceScan, error) { return scanner.listPrefix(prefixes[index]) }, err
}

func decodePrefixes(request *wire.ListReferencesRequest) (prefixes []body.Prefix, err error) {
	for _, encoded := range request.Prefixes {
		prefix, err := body.DecodePrefix(encoded)
		if err != nil {
			return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
		}
		if prefix.Length > body.FingerprintPrefixLength {
			return nil, rpc.Errorf(rpc.CodeInvalid, "prefix %s has over %d bits", prefix, body.FingerprintPrefixLength)
		}
		if request.RecentFloor != 0 && len(prefixes) > 0 && (prefix.Length != prefixes[0].Length || slices.Contains(prefixes, prefix)) {
			return nil, rpc.Errorf(rpc.CodeInvalid, "prefix %s of a recent list is repeated, or has another length than %s", prefix, prefixes[0])
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// prefixScanner reads the lists of one request.
type prefixScanner struct {
	service *Service
	request *wire.ListReferencesRequest
	read    *state.Snapshot
	omitted state.OmittedReferences
	// spare is the unused part of the buffer of the request's scans.
	spare []byte
}

func (p *prefixScanner) listPrefix(prefix body.Prefix) (referenceScan, error) {
	request, scan := p.request, func() (referenceScan, error) { return p.scanPrefix(prefix) }
	if request.MinSharedFloor == 0 || p.read.EpochFloor < request.FencedFloor || request.OmitsUnownedKeys {
		return scan()
	}
	key := sharedListKey{request.GroupId, prefix, p.read.GetFingerprintKey()}
	return p.service.sharedLists.getOrScan(key, request.MinSharedFloor, p.read.GetOwnedSpans(), scan)
}

func (p *prefixScanner) scanPrefix(prefix body.Prefix) (result referenceScan, err error) {
	read, itemSize := p.read, uint64(state.ReferenceSize)
	hasFingerprints := read.HasFeatureLevel(release.FeatureLevel3)
	if hasFingerprints && read.Ownership.Migration == nil {
		itemSize = body.FingerprintSize
	}
	if p.spare == nil {
		p.spare = make([]byte, 0, state.EstimateReplyBytes(read.KeyCount, prefix, len(p.request.Prefixes), itemSize))
	}
	result = referenceScan{fencedFloor: p.request.FencedFloor, ownedSpans: read.GetOwnedSpans()}
	result.references, err = read.AppendReferences(p.spare, prefix)
	p.spare = result.references[len(result.references):]
	if hasFingerprints && err == nil {
		result.fingerprints, err = read.AppendFingerprints(p.spare, prefix, p.omitted)
		p.spare = result.fingerprints[len(result.fingerprints):]
	}
	p.service.metrics.scannedReferences.Add(result.countReferences())
	return result, cmp.Or(err, p.service.checkIndependence(p.request.GroupId))
}

// FindKeys serves wire.FindKeys, on any replica. A limit of 0 selects the largest limit.
func (s *Service) FindKeys(request *wire.FindKeysRequest, reply func(*wire.FindKeysResponse, error)) {
	search := state.KeySearch{
		StartKey: request.StartKey, MaxScanCount: state.MaxFindScanCount,
		Limit: int(min(cmp.Or(request.Limit, state.MaxFoundKeyCount), state.MaxFoundKeyCount)),
	}
	for _, encoded := range request.StorageIds {
		id, err := body.StorageIDFromBytes(encoded)
		if err != nil {
			reply(nil, rpc.Errorf(rpc.CodeInvalid, "%v", err))
			return
		}
		search.IDs = append(search.IDs, id)
	}
	serveScan(s, request.GroupId, reply, func(read *state.Snapshot) (*wire.FindKeysResponse, error) { return read.FindKeys(search) })
}

// serveScan answers on any replica, after a read barrier, with the throttled workers.
func serveScan[R any](s *Service, groupID uint32, reply func(*R, error), read func(*state.Snapshot) (*R, error)) {
	g := s.getGroup(groupID)
	if g == nil {
		reply(nil, rpc.NewNotLeaderError(groupID, 0))
		return
	}
	// A refusal before the barrier costs the group's leader nothing.
	if err := cmp.Or(s.checkControlHistory(groupID), g.checkOwnership(), s.scanWorkers.checkCapacity()); err != nil {
		reply(nil, err)
		return
	}
	evidence := g.getEvidence()
	serveAfterBarrier(g, s.scanWorkers, func(opened *state.Snapshot) (*R, error) {
		if err := g.checkEvidence(evidence); err != nil {
			return nil, err
		}
		return read(opened)
	}, reply)
}
