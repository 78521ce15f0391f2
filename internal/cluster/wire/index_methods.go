package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// Methods of index groups.
var (
	Lookup          = rpc.NewMethod[LookupRequest, LookupResponse](20, "Lookup", rpc.LaneControl, rpc.FromGateway|rpc.FromControl)
	GetTerms        = rpc.NewMethod[Empty, GetTermsResponse](21, "GetTerms", rpc.LaneControl, rpc.FromGateway)
	Commit          = rpc.NewMethod[CommitRequest, CommitResponse](22, "Commit", rpc.LaneControl, rpc.FromGateway)
	ListKeys        = rpc.NewMethod[ListKeysRequest, ListKeysResponse](23, "ListKeys", rpc.LaneData, rpc.FromGateway)
	ListReferences  = rpc.NewMethod[ListReferencesRequest, ListReferencesResponse](24, "ListReferences", rpc.LaneBulk, rpc.FromStorage|rpc.FromControl)
	RaiseEpochFloor = rpc.NewMethod[RaiseEpochFloorRequest, Empty](25, "RaiseEpochFloor", rpc.LaneControl, rpc.FromControl)
	FindKeys        = rpc.NewMethod[FindKeysRequest, FindKeysResponse](26, "FindKeys", rpc.LaneBulk, rpc.FromControl)
	PurgeTenant     = rpc.NewMethod[PurgeTenantRequest, Empty](27, "PurgeTenant", rpc.LaneControl, rpc.FromControl)
	GetUsage        = rpc.NewMethod[GetUsageRequest, GetUsageResponse](28, "GetUsage", rpc.LaneControl, rpc.FromGateway|rpc.FromControl)
	WarmHeads       = rpc.NewMethod[LookupRequest, Empty](33, "WarmHeads", rpc.LaneData, rpc.FromControl)
	ConfirmTime     = rpc.NewMethod[ConfirmTimeRequest, Empty](39, "ConfirmTime", rpc.LaneControl, rpc.FromControl)
	GetGroupStats   = rpc.NewMethod[GetGroupStatsRequest, GetGroupStatsResponse](29, "GetGroupStats", rpc.LaneControl, rpc.FromControl)
)

// These replace Commit from feature level 3 on. Any node with an index replica serves ReportClock.
var (
	Execute      = rpc.NewMethod[ExecuteRequest, CommitResponse](230, "Execute", rpc.LaneControl, rpc.FromGateway)
	GetGroupTime = rpc.NewMethod[GetGroupTimeRequest, CommitResponse](231, "GetGroupTime", rpc.LaneControl, rpc.FromGateway)
	ReportClock  = rpc.NewMethod[GatewayClock, Empty](232, "ReportClock", rpc.LaneControl, rpc.FromGateway)
)

// ReadStoredHeads is served by any replica, after a read barrier, from feature level 2 on. It ignores expiry.
var ReadStoredHeads = rpc.NewMethod[LookupRequest, LookupResponse](215, "ReadStoredHeads", rpc.LaneControl, rpc.FromControl)

// ListChanges is served from feature level 3 on.
var ListChanges = rpc.NewMethod[ListChangesRequest, ListChangesResponse](254, "ListChanges", rpc.LaneData, rpc.FromGateway)
