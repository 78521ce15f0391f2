package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// Methods with which the cluster recovers from a loss of committed log entries.
var (
	// RepairGroup is served by the leader of an index group.
	RepairGroup = rpc.NewMethod[RepairGroupRequest, RepairGroupResponse](36, "RepairGroup", rpc.LaneData, rpc.FromControl)
	// FindStrayHeads is served by the leader of an index group.
	FindStrayHeads = rpc.NewMethod[FindStrayHeadsRequest, StrayHeads](140, "FindStrayHeads", rpc.LaneData, rpc.FromControl)
	// FinishHandover is served by the leader of an index group. The progress is empty unless the target now owns its span.
	FinishHandover = rpc.NewMethod[FinishHandoverRequest, MoveProgress](141, "FinishHandover", rpc.LaneControl, rpc.FromGateway)
	// ListMemberships is served by every control node.
	ListMemberships = rpc.NewMethod[Empty, ListMembershipsResponse](58, "ListMemberships", rpc.LaneControl, rpc.FromControl)
	// ProbeNodes is served by control and storage nodes. It returns the control nodes of the request that answer there.
	ProbeNodes = rpc.NewMethod[NodeList, NodeList](37, "ProbeNodes", rpc.LaneControl, rpc.FromControl)
)
