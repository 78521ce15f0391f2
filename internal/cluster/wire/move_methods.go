package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// Methods that move ranges between index groups. A group's leader answers them.
var (
	StepMove    = rpc.NewMethod[StepMoveRequest, StepMoveResponse](30, "StepMove", rpc.LaneData, rpc.FromControl)
	ExportMove  = rpc.NewMethod[ExportMoveRequest, MoveChunk](31, "ExportMove", rpc.LaneData, rpc.FromControl)
	SuggestSpan = rpc.NewMethod[SuggestSpanRequest, SuggestSpanResponse](32, "SuggestSpan", rpc.LaneData, rpc.FromControl)
)

// VerifyExport is served by any replica of the source.
var VerifyExport = rpc.NewMethod[VerifyExportRequest, Empty](47, "VerifyExport", rpc.LaneData, rpc.FromControl)
