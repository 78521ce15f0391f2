// Package wire holds the messages and typed methods of the protocol between nodes.
//
// Method ids: 1-9 map and tenants, 10-19 consensus, 20-49 index groups, 50-69 root group and control
// nodes, 70-89 storage nodes.
package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// Methods that every control node serves.
var (
	WatchMap     = rpc.NewMethod[WatchMapRequest, WatchMapResponse](1, "WatchMap", rpc.LaneControl, rpc.FromAny)
	WatchTenants = rpc.NewMethod[WatchTenantsRequest, WatchTenantsResponse](2, "WatchTenants", rpc.LaneBulk, rpc.FromGateway|rpc.FromControl)
)

// CreateTokenSecret is served by the root leader. It keeps a secret that exists.
var CreateTokenSecret = rpc.NewMethod[Empty, Empty](9, "CreateTokenSecret", rpc.LaneBulk, rpc.FromGateway)

// GetUptime is served by control and storage nodes from feature level 3 on.
var GetUptime = rpc.NewMethod[GetUptimeRequest, ProcessTime](233, "GetUptime", rpc.LaneControl, rpc.FromGateway|rpc.FromControl)

// GetDiagnostics is served by control and storage nodes.
var GetDiagnostics = rpc.NewMethod[DiagnosticsRequest, DiagnosticsResponse](3, "GetDiagnostics", rpc.LaneBulk, rpc.FromGateway)
