package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// Methods that confirm a deletion. Any replica of the root group answers from its own state, after a read barrier.
var (
	ListHoldings = rpc.NewMethod[Empty, Holdings](66, "ListHoldings", rpc.LaneControl, rpc.FromStorage)
	// ConfirmPurge fails unless the tenant is being purged.
	ConfirmPurge = rpc.NewMethod[ConfirmPurgeRequest, Empty](67, "ConfirmPurge", rpc.LaneControl, rpc.FromControl)
)

// FindPurgedTenants is served by any replica of an index group, after a read barrier, from feature level 2 on.
var FindPurgedTenants = rpc.NewMethod[FindPurgedTenantsRequest, FindPurgedTenantsResponse](201, "FindPurgedTenants", rpc.LaneControl, rpc.FromControl)
