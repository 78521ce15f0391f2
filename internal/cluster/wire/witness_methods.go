package wire

import (
	"cmp"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

// ReportCommits is served by every control node from feature level 2 on.
var ReportCommits = rpc.NewMethod[ReportCommitsRequest, MapEpoch](161, "ReportCommits", rpc.LaneControl, rpc.FromGateway)

// SkipWitnesses is served by every control node. It ends the node's wait for silent witnesses.
var SkipWitnesses = rpc.NewMethod[Empty, Empty](178, "SkipWitnesses", rpc.LaneControl, rpc.FromControl)

// These are served by every storage node from feature level 2 on.
var (
	// RecordCommits returns the positions that the caller must verify before it can replace them.
	RecordCommits = rpc.NewMethod[WitnessedCommits, WitnessedCommits](175, "RecordCommits", rpc.LaneControl, rpc.FromControl)
	// ListCommits is also served by control nodes, for the groups whose witnesses have answered them.
	ListCommits = rpc.NewMethod[Empty, WitnessedCommits](176, "ListCommits", rpc.LaneControl, rpc.FromControl)
	// SaveHistoryPoint returns once the node has saved the point of a confirmed map with at least that epoch.
	SaveHistoryPoint = rpc.NewMethod[MapEpoch, Empty](203, "SaveHistoryPoint", rpc.LaneControl, rpc.FromControl)
	// AnnounceEpoch makes the node fetch the caller's map, if that has a later generation.
	AnnounceEpoch = rpc.NewMethod[MapEpoch, Empty](177, "AnnounceEpoch", rpc.LaneControl, rpc.FromControl)
)

// IsAfter reports whether the position supersedes other. Either may be nil.
func (x *CommitPosition) IsAfter(other *CommitPosition) bool {
	return cmp.Or(cmp.Compare(x.GetHistoryStartEpoch(), other.GetHistoryStartEpoch()),
		cmp.Compare(x.GetTerm(), other.GetTerm()), cmp.Compare(x.GetIndex(), other.GetIndex())) > 0
}
