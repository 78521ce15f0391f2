package wire

import "github.com/corvane/certkv/internal/rpc"

// Methods of the root group.
var (
	Register  = rpc.NewMethod[RegisterRequest, RegisterResponse](50, "Register", rpc.LaneControl, rpc.FromAny)
	Heartbeat = rpc.NewMethod[HeartbeatRequest, HeartbeatResponse](51, "Heartbeat", rpc.LaneControl, rpc.FromAny)
	CallAdmin = rpc.NewMethod[AdminRequest, AdminResponse](52, "CallAdmin", rpc.LaneControl, rpc.FromGateway)
)
