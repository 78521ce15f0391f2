package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// ReportRequests is served by the root leader.
var ReportRequests = rpc.NewMethod[RequestReport, AffinityLayout](84, "ReportRequests", rpc.LaneBulk, rpc.FromGateway)

// ShareRateLimits is served by the root leader.
var ShareRateLimits = rpc.NewMethod[RateReport, RateShares](85, "ShareRateLimits", rpc.LaneBulk, rpc.FromGateway)

// GetRequestTotals is served by the root leader.
var GetRequestTotals = rpc.NewMethod[RequestTotalsQuery, RequestCounts](86, "GetRequestTotals", rpc.LaneBulk, rpc.FromGateway)
