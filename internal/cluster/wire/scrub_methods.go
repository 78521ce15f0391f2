package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// RequestScrub has a control node start a scrub of each group that it leads.
var RequestScrub = rpc.NewMethod[Empty, Empty](11, "RequestScrub", rpc.LaneControl, rpc.FromControl)
