package wire

import "github.com/corvane/certkv/internal/cluster/rpc"

// Methods of storage nodes.
var (
	StoreBodies = rpc.NewMethod[StoreBodiesRequest, StoreBodiesResponse](70, "StoreBodies", rpc.LaneData, rpc.FromGateway)
	FetchBodies = rpc.NewMethod[FetchBodiesRequest, FetchBodiesResponse](71, "FetchBodies", rpc.LaneData, rpc.FromGateway|rpc.FromStorage)
	VerifyBody  = rpc.NewMethod[VerifyBodyRequest, VerifyBodyResponse](72, "VerifyBody", rpc.LaneData, rpc.FromAny)
	FetchChunks = rpc.NewMethod[FetchChunksRequest, FetchChunksResponse](73, "FetchChunks", rpc.LaneBulk, rpc.FromGateway)
	HoldBody    = rpc.NewMethod[HoldBodyRequest, Empty](165, "HoldBody", rpc.LaneData, rpc.FromGateway)
	// MatchFingerprints reads no disk.
	MatchFingerprints = rpc.NewMethod[MatchFingerprintsRequest, MatchFingerprintsResponse](253, "MatchFingerprints", rpc.LaneBulk, rpc.FromStorage)
	// SignEmptyClaim shows which key the node has. The zero receipt.Claim certifies no put.
	SignEmptyClaim = rpc.NewMethod[Empty, Receipt](78, "SignEmptyClaim", rpc.LaneControl, rpc.FromControl)
)

// Values of FetchBodiesResponse.Sizes for a body that is not attached.
const (
	SizeAbsent   = -1
	SizeDeferred = -2
)

// MinKeptStaleUploadSize is the size from which a member stores an upload although it answers STORE_STATUS_STALE_EPOCH.
const MinKeptStaleUploadSize = 256 << 10

// MaxFetchBatchBytes is the size up to which a storage node reads the bodies of a FetchBodies request concurrently.
const MaxFetchBatchBytes = 128 << 10
