package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// Methods of the root group.
var (
	Register  = rpc.NewMethod[RegisterRequest, RegisterResponse](50, "Register", rpc.LaneControl, rpc.FromAny)
	Heartbeat = rpc.NewMethod[HeartbeatRequest, HeartbeatResponse](51, "Heartbeat", rpc.LaneControl, rpc.FromAny)
	CallAdmin = rpc.NewMethod[AdminRequest, AdminResponse](52, "CallAdmin", rpc.LaneControl, rpc.FromGateway|rpc.FromControl)
	// RecordLoss is served by the root leader, and ignores group_id.
	RecordLoss = rpc.NewMethod[DeclareLostRequest, Empty](53, "RecordLoss", rpc.LaneControl, rpc.FromControl)
	// DeclareLost is served by any voter of the group.
	DeclareLost = rpc.NewMethod[DeclareLostRequest, Empty](54, "DeclareLost", rpc.LaneControl, rpc.FromControl)
)
