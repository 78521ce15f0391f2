package rangemove

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	attemptTimeout = 500 * time.Millisecond
	// minChunkBytesPerSecond includes the replication of an imported chunk, of which the caller sees no progress.
	minChunkBytesPerSecond = 16 << 10
	// A suggestion counts keys, and waits behind reference scans.
	suggestionTimeout = 30 * time.Second
	// A search for stray heads passes the tombstones of every span that the group has purged.
	straySearchTimeout = 30 * time.Second
)

// Groups calls the leaders of index groups. A call is repeated until it succeeds, is refused as invalid,
// or ctx ends.
type Groups interface {
	StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error)
	ExportMove(ctx context.Context, request *wire.ExportMoveRequest) (*wire.MoveChunk, error)
	// VerifyExport calls a replica other than the exporter of the chunk.
	VerifyExport(ctx context.Context, request *wire.VerifyExportRequest) error
	SuggestSpan(ctx context.Context, request *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error)
	GetGroupStats(ctx context.Context, request *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error)
	RepairGroup(ctx context.Context, request *wire.RepairGroupRequest) (*wire.RepairGroupResponse, error)
	FindStrayHeads(ctx context.Context, request *wire.FindStrayHeadsRequest) (*wire.StrayHeads, error)
}

// NewRemoteGroups returns the Groups that router reaches.
func NewRemoteGroups(router *routing.Router) Groups { return remoteGroups{router} }

type remoteGroups struct{ router *routing.Router }

// getSendDuration returns what a request with chunk, which may be nil, adds to each timeout.
// The peer receives a request that has timed out regardless, so a retry would only delay it further.
func getSendDuration(chunk *wire.MoveChunk) time.Duration {
	return time.Duration(chunk.SizeVT()) * time.Second / minChunkBytesPerSecond
}

func (r remoteGroups) StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.StepMove, request, attemptTimeout+getSendDuration(request.Chunk))
}

func (r remoteGroups) ExportMove(ctx context.Context, request *wire.ExportMoveRequest) (*wire.MoveChunk, error) {
	return routing.TransferFromLeader(ctx, r.router, request.GroupId, wire.ExportMove, request, attemptTimeout)
}

func (r remoteGroups) VerifyExport(ctx context.Context, request *wire.VerifyExportRequest) error {
	for {
		current := r.router.Maps.Get()
		nodeIDs := current.OrderReplicaNodes(request.GroupId, rand.Uint32(), request.Chunk.ExporterNodeId)
		_, _, err := routing.CallAny(ctx, r.router.Client, current, nodeIDs, wire.VerifyExport, request, attemptTimeout+getSendDuration(request.Chunk))
		if err != nil && rpc.Classify(err).Code == rpc.CodeInvalid {
			// A scrub decides which replica is damaged. The next refusal repeats a lost request.
			_ = wire.RequestScrub.Send(r.router.Client, current.GetTarget(request.Chunk.ExporterNodeId), &wire.Empty{})
			return err
		}
		if err == nil || !pace.Sleep(ctx, routing.RetryDelay) {
			return err
		}
	}
}

func (r remoteGroups) SuggestSpan(ctx context.Context, request *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.SuggestSpan, request, suggestionTimeout)
}

func (r remoteGroups) GetGroupStats(ctx context.Context, request *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.GetGroupStats, request, attemptTimeout)
}

func (r remoteGroups) RepairGroup(ctx context.Context, request *wire.RepairGroupRequest) (*wire.RepairGroupResponse, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.RepairGroup, request, attemptTimeout)
}

func (r remoteGroups) FindStrayHeads(ctx context.Context, request *wire.FindStrayHeadsRequest) (*wire.StrayHeads, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.FindStrayHeads, request, straySearchTimeout/3)
}
