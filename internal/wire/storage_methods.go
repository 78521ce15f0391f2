package wire

import "github.com/corvane/certkv/internal/rpc"

// Methods of storage nodes.
var (
	StoreBodies = rpc.NewMethod[StoreBodiesRequest, StoreBodiesResponse](70, "StoreBodies", rpc.LaneData, rpc.FromGateway)
	FetchBodies = rpc.NewMethod[FetchBodiesRequest, FetchBodiesResponse](71, "FetchBodies", rpc.LaneData, rpc.FromGateway|rpc.FromStorage)
	VerifyBody  = rpc.NewMethod[VerifyBodyRequest, VerifyBodyResponse](72, "VerifyBody", rpc.LaneData, rpc.FromAny)
)

// Values of FetchBodiesResponse.Sizes for a body that is not attached.
const (
	SizeAbsent   = -1
	SizeDeferred = -2
)
