package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

// reviewSpareVoter notes whether the other voters could replace this leader. If not, a pause of its machine stops
// elapsed time without an election.
func (g *group) reviewSpareVoter() {
	voterCount, otherCount := len(g.replica.Status().Membership.ListVoters()), len(g.replica.ReadVoterClocks())-1
	g.lacksSpareVoter.Store(voterCount > 1 && otherCount <= voterCount/2)
}

// acceptsPauseCheck reports whether elapsed time would have shown a pause of the gateway that sent check, which may be nil.
func (g *group) acceptsPauseCheck(check *wire.PauseCheck, term uint64) bool {
	return check == nil || check.Interval.IsSame(&wire.ElapsedInterval{Term: term, PauseCount: g.service.clocks.GetPauseCount()}) &&
		(check.FollowsArrival || !g.lacksSpareVoter.Load())
}

func (g *group) buildPauseCheckRule() *wire.PauseCheckRule {
	status := g.replica.Status()
	rule := &wire.PauseCheckRule{
		Interval:        &wire.ElapsedInterval{Term: status.Term, PauseCount: g.service.clocks.GetPauseCount()},
		LacksSpareVoter: g.lacksSpareVoter.Load(),
	}
	for _, replicaID := range status.Membership.ListVoters() {
		rule.VoterNodeIds = append(rule.VoterNodeIds, consensus.GetReplicaNodeID(replicaID))
	}
	return rule
}

// refuseUncheckedWrites returns the response to writeCount writes whose check acceptsPauseCheck has refused.
func (g *group) refuseUncheckedWrites(writeCount int) *wire.CommitResponse {
	outcomes := make([]state.Outcome, writeCount)
	for index := range outcomes {
		outcomes[index].Status = wire.WriteStatus_WRITE_STATUS_PAUSE_CHECK_REQUIRED
	}
	response := g.buildCommitResponse(commitResult{outcomes: outcomes})
	response.PauseCheckRule = g.buildPauseCheckRule()
	return response
}
