package index

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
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
		var spare []byte
		list := func(index int) (referenceScan, error) { return s.listPrefix(request, read, prefixes[index], &spare) }
		if request.RecentFloor != 0 {
			lists, isComplete := read.ListRecentReferences(prefixes, request.RecentFloor)
			response.LacksRecentCommits = !isComplete
			list = func(index int) (referenceScan, error) {
				return referenceScan{references: lists[index], fencedFloor: request.FencedFloor}, nil
			}
		}
		byteCount := 0
		for index := range prefixes {
			listed, err := list(index)
			if err != nil {
				return nil, err
			}
			references := listed.references
			response.References = append(response.References, references)
			response.FencedFloor = min(response.FencedFloor, listed.fencedFloor)
			byteCount += len(references)
			if byteCount >= state.MaxReferenceBytes {
				break
			}
		}
		s.metrics.listedReferences.Add(float64(byteCount / state.ReferenceSize))
		return response, s.checkIndependence(request.GroupId)
	})
}

func decodePrefixes(request *wire.ListReferencesRequest) (prefixes []body.Prefix, err error) {
	for _, encoded := range request.Prefixes {
		prefix, err := body.DecodePrefix(encoded)
		if err != nil {
			return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
		}
		if request.RecentFloor != 0 && len(prefixes) > 0 && (prefix.Length != prefixes[0].Length || slices.Contains(prefixes, prefix)) {
			return nil, rpc.Errorf(rpc.CodeInvalid, "prefix %s of a recent list is repeated, or has another length than %s", prefix, prefixes[0])
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// listPrefix appends the result of a new scan to spare, the unused part of the buffer of the request's scans.
func (s *Service) listPrefix(request *wire.ListReferencesRequest, read *state.Snapshot, prefix body.Prefix, spare *[]byte) (referenceScan, error) {
	scan := func() (referenceScan, error) {
		if *spare == nil {
			*spare = make([]byte, 0, state.EstimateReplyBytes(read.KeyCount, prefix, len(request.Prefixes)))
		}
		references, err := read.AppendReferences(*spare, prefix)
		if err != nil {
			return referenceScan{}, err
		}
		*spare = references[len(references):]
		s.metrics.scannedReferences.Add(float64(len(references) / state.ReferenceSize))
		return referenceScan{references, request.FencedFloor, read.GetOwnedSpans()}, s.checkIndependence(request.GroupId)
	}
	if request.MinSharedFloor == 0 || read.EpochFloor < request.FencedFloor {
		return scan()
	}
	return s.sharedLists.getOrScan(sharedListKey{request.GroupId, prefix}, request.MinSharedFloor, read.GetOwnedSpans(), scan)
}

// FindKeys serves wire.FindKeys, on any replica. A limit of 0 selects the largest limit.
func (s *Service) FindKeys(request *wire.FindKeysRequest, reply func(*wire.FindKeysResponse, error)) {
	limit := int(request.Limit)
	if limit == 0 || limit > state.MaxFoundKeyCount {
		limit = state.MaxFoundKeyCount
	}
	serveScan(s, request.GroupId, reply, func(read *state.Snapshot) (*wire.FindKeysResponse, error) {
		response := &wire.FindKeysResponse{}
		for _, encoded := range request.StorageIds {
			id, err := body.StorageIDFromBytes(encoded)
			if err != nil {
				return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
			}
			if err := read.FindKeys(id, limit, response); err != nil {
				return nil, err
			}
		}
		return response, nil
	})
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
