package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// The methods for the history of keys. Index leaders serve them from feature level 3 on.
var (
	SetHistory  = rpc.NewMethod[SetHistoryRequest, SetHistoryResponse](240, "SetHistory", rpc.LaneData, rpc.FromControl)
	ReadHistory = rpc.NewMethod[ReadHistoryRequest, ReadHistoryResponse](241, "ReadHistory", rpc.LaneData, rpc.FromGateway)
)
