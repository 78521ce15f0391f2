package index

import (
	"bytes"
	"cmp"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	referenceSize = body.HashSize + 4
	// A reply ends with the prefix that reaches this size.
	maxReferenceBytes = 4 << 20
	maxFoundKeyCount  = 10_000
	// A seek costs about as much as this many steps.
	maxSkippedSteps = 16
)

// ListReferences serves wire.ListReferences.
func (s *Service) ListReferences(request *wire.ListReferencesRequest, reply func(*wire.ListReferencesResponse, error)) {
	serveScan(s, request.GroupId, reply, func(read *snapshot) (*wire.ListReferencesResponse, error) {
		response := &wire.ListReferencesResponse{EpochFloor: read.epochFloor, OwnedSpans: read.getOwnedSpans()}
		byteCount := 0
		var spare []byte
		for _, encoded := range request.Prefixes {
			prefix, err := body.DecodePrefix(encoded)
			if err != nil {
				return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
			}
			if spare == nil {
				spare = make([]byte, 0, estimateReplyBytes(read.keyCount, prefix, len(request.Prefixes)))
			}
			references, err := read.appendReferences(spare, prefix)
			if err != nil {
				return nil, err
			}
			response.References, spare = append(response.References, references), references[len(references):]
			byteCount += len(references)
			if byteCount >= maxReferenceBytes {
				break
			}
		}
		s.metrics.scannedReferences.Add(float64(byteCount / referenceSize))
		return response, s.checkIndependence(request.GroupId)
	})
}

// estimateReplyBytes sizes one buffer for all lists, whose growth would otherwise be a quarter of a scan's garbage.
func estimateReplyBytes(keyCount uint64, prefix body.Prefix, prefixCount int) uint64 {
	listBytes := min((keyCount+keyCount/16)>>prefix.Length*referenceSize, 2*maxReferenceBytes)
	return min(listBytes*uint64(prefixCount), maxReferenceBytes+listBytes)
}

// appendReferences appends each hash with prefix that an owned key refers to, once. Its work is bounded by
// the number of hashes, however many keys share one.
func (s *snapshot) appendReferences(references []byte, prefix body.Prefix) ([]byte, error) {
	keys, iterator := getReferenceBounds(prefix), s.iterator
	iterator.SetBounds(keys.lower, keys.upper)
	skippedCount := 0
	for ok := iterator.First(); ok; s.work.CountStep() {
		hash, key := iterator.Key()[1:referenceKeyOffset], iterator.Key()[referenceKeyOffset:]
		isListed := len(references) > 0 && bytes.HasPrefix(references[len(references)-referenceSize:], hash)
		skippedCount++
		if !isListed && s.owns(key) {
			size, err := iterator.ValueAndErr()
			if err != nil {
				return nil, err
			}
			references, skippedCount = append(append(references, hash...), size...), 0
		}
		if skippedCount < maxSkippedSteps {
			ok = iterator.Next()
		} else {
			ok, skippedCount = iterator.SeekGE(s.findNextReference(hash, key, isListed)), 0
		}
	}
	return references, iterator.Error()
}

// findNextReference returns a database key below which no reference after that of hash and key adds to the list.
func (s *snapshot) findNextReference(hash, key []byte, isListed bool) []byte {
	if span := s.getOwnedSpans().FindAfter(key); span != nil && !isListed {
		return appendReferenceKey(nil, hash, span.Start)
	}
	return appendReferenceKey(nil, hash, keyAfterAll)
}

// FindKeys serves wire.FindKeys, on any replica. A limit of 0 selects the largest limit.
func (s *Service) FindKeys(request *wire.FindKeysRequest, reply func(*wire.FindKeysResponse, error)) {
	limit := int(request.Limit)
	if limit == 0 || limit > maxFoundKeyCount {
		limit = maxFoundKeyCount
	}
	serveScan(s, request.GroupId, reply, func(read *snapshot) (*wire.FindKeysResponse, error) {
		response := &wire.FindKeysResponse{}
		for _, hash := range request.Hashes {
			if _, err := body.HashFromBytes(hash); err != nil {
				return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
			}
			if err := read.findKeys(hash, limit, response); err != nil {
				return nil, err
			}
		}
		return response, nil
	})
}

func (s *snapshot) findKeys(hash []byte, limit int, response *wire.FindKeysResponse) error {
	keys := bounds{appendReferenceKey(nil, hash, nil), []byte{referencePrefix + 1}}
	return s.scan(keys, func(databaseKey, _ []byte) bool {
		key, hasHash := bytes.CutPrefix(databaseKey, keys.lower)
		if !hasHash || len(response.Keys) >= limit {
			return false
		}
		if s.owns(key) {
			response.Keys, response.Hashes = append(response.Keys, bytes.Clone(key)), append(response.Hashes, hash)
		}
		return true
	})
}

// serveScan answers on any replica, after a read barrier, with the throttled workers.
func serveScan[R any](s *Service, groupID uint32, reply func(*R, error), read func(*snapshot) (*R, error)) {
	g := s.getGroup(groupID)
	if g == nil {
		reply(nil, rpc.NewNotLeaderError(groupID, 0))
		return
	}
	// A refusal before the barrier costs the group's leader nothing.
	if err := cmp.Or(s.checkControlHistory(), g.checkOwnership(), s.scanWorkers.checkCapacity()); err != nil {
		reply(nil, err)
		return
	}
	requiredFloor := g.getRequiredFloor()
	serveAfterBarrier(g, s.scanWorkers, func(opened *snapshot) (*R, error) {
		if err := g.checkFloor(requiredFloor); err != nil {
			return nil, err
		}
		return read(opened)
	}, reply)
}
