package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// ReportCommits is served by every control node from feature level 2 on.
var ReportCommits = rpc.NewMethod[ReportCommitsRequest, Empty](161, "ReportCommits", rpc.LaneControl, rpc.FromGateway)
