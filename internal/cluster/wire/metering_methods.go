package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// ReportRequests is served by the root leader.
var ReportRequests = rpc.NewMethod[RequestReport, AffinityLayout](84, "ReportRequests", rpc.LaneBulk, rpc.FromGateway)
