package index

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

// VerifyExport serves wire.VerifyExport, on any replica. It fails with rpc.CodeInvalid if the chunk differs from the
// replica's heads. A move purges the span on every replica, so what a damaged exporter omits would be lost.
func (s *Service) VerifyExport(request *wire.VerifyExportRequest, reply func(*wire.Empty, error)) {
	g := s.getGroup(request.GroupId)
	switch chunk := request.Chunk; {
	case g == nil:
		reply(nil, rpc.NewNotLeaderError(request.GroupId, 0))
	case chunk == nil || len(chunk.Keys) != len(chunk.Heads):
		reply(nil, rpc.Errorf(rpc.CodeInvalid, "chunk is absent, or has %d keys and %d heads", len(chunk.GetKeys()), len(chunk.GetHeads())))
	default:
		serveAfterBarrier(g, s.listWorkers, func(read *snapshot) (*wire.Empty, error) {
			return &wire.Empty{}, cmp.Or(g.machine.verifyChunk(read, request.Number, chunk), s.checkIndependence(request.GroupId))
		}, reply)
	}
}

// checkIndependence follows each read on which a deletion depends.
func (s *Service) checkIndependence(groupID uint32) error {
	g := s.getGroup(groupID)
	if g == nil {
		return rpc.NewNotLeaderError(groupID, 0)
	}
	return classifyError(g.replica.CheckIndependence())
}

// verifyChunk skips the keys that have changed since the export, which a later chunk has.
func (m *machine) verifyChunk(read *snapshot, number uint64, chunk *wire.MoveChunk) error {
	move, err := read.getExportedMove(number)
	if err != nil {
		return err
	}
	if read.restoredIndex > chunk.AppliedIndex {
		return rpc.Errorf(rpc.CodeUnavailable, "chunk has applied index %d, and the replica was restored at %d", chunk.AppliedIndex, read.restoredIndex)
	}
	exported := map[string][]byte{}
	if err := read.visitCoveredKeys(move.Span, chunk, func(key []byte) { exported[string(key)] = nil }); err != nil {
		return err
	}
	for position, key := range chunk.Keys {
		exported[string(key)] = chunk.Heads[position]
	}
	var keys [][]byte
	var indexes []int
	for index, key := range slices.Sorted(maps.Keys(exported)) {
		keys, indexes = append(keys, []byte(key)), append(indexes, index)
	}
	heads := make([][]byte, len(keys))
	if err := read.readHeads(keys, heads, indexes); err != nil {
		return err
	}
	for index, key := range keys {
		if head := exported[string(key)]; !bytes.Equal(head, heads[index]) && m.getModifiedIndex(key).Load() <= chunk.AppliedIndex {
			return rpc.Errorf(rpc.CodeInvalid, "a replica is damaged: node %d exported version %d of index key %x, and another has a different head of version %d",
				chunk.ExporterNodeId, parseIdentity(head).version, key, parseIdentity(heads[index]).version)
		}
	}
	return nil
}

// visitCoveredKeys visits the keys of the heads and change records that lie between the chunk's cursors.
func (s *snapshot) visitCoveredKeys(span *wire.Span, chunk *wire.MoveChunk, visit func(key []byte)) error {
	end := chunk.NextCursor
	if chunk.IsCaughtUp {
		end = appendNumberedKey(nil, changePrefix, chunk.AppliedIndex+1, 0)
	}
	scanCovered := func(section bounds, getKey func(key, value []byte) []byte) error {
		section.lower = slices.MaxFunc([][]byte{section.lower, chunk.Cursor}, bytes.Compare)
		section.upper = slices.MinFunc([][]byte{section.upper, end}, bytes.Compare)
		return s.scan(section, func(key, value []byte) bool {
			visit(getKey(key, value))
			return true
		})
	}
	return errors.Join(
		scanCovered(getHeadBounds(span), func(key, _ []byte) []byte { return key[1:] }),
		scanCovered(getPrefixBounds(changePrefix), func(_, change []byte) []byte { return change[resultRecordSize:] }),
	)
}
