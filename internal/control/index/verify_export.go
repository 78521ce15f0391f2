package index

import (
	"cmp"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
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
		serveAfterBarrier(g, s.listWorkers, func(read *state.Snapshot) (*wire.Empty, error) {
			return &wire.Empty{}, cmp.Or(g.machine.VerifyChunk(read, request.Number, chunk), s.checkIndependence(request.GroupId))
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
