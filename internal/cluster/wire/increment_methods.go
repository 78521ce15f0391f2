package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// TakeTurn is served from feature level 3 on.
var TakeTurn = rpc.NewMethod[TakeTurnRequest, TakeTurnResponse](245, "TakeTurn", rpc.LaneControl, rpc.FromGateway)
