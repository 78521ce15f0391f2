package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

// acceptsPauseCheck reports that elapsed time has had no known outage since the survey of check, which may be nil.
func (g *group) acceptsPauseCheck(check *wire.PauseCheck, term uint64) bool {
	return check == nil || check.Interval.IsSame(&wire.ElapsedInterval{Term: term, PauseCount: g.service.clocks.GetPauseCount()})
}

func (g *group) buildPauseCheckRule() *wire.PauseCheckRule {
	status := g.replica.Status()
	rule := &wire.PauseCheckRule{
		Interval: &wire.ElapsedInterval{Term: status.Term, PauseCount: g.service.clocks.GetPauseCount()},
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
