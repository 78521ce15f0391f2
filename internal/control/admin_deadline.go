package control

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/admin"
)

// checkVoterDeadlines asks the voters that form a majority with leader, whose own uptime stands still while its virtual
// machine is paused. leader may be nil.
func (n *controlNode) checkVoterDeadlines(deadlines []*wire.VoterTime, leader admin.Leader) (err error) {
	if leader == nil || len(deadlines) == 0 {
		return nil
	}
	var otherIDs []uint32
	ownID, voters := leader.GetMembership()
	for _, replicaID := range voters {
		if nodeID := clustermap.GetReplicaNodeID(replicaID); nodeID != ownID {
			otherIDs = append(otherIDs, nodeID)
		}
	}
	finished, replyCount := make(chan []*wire.VoterTime, 1), len(voters)/2
	n.Router.SurveyUptimes(otherIDs, replyCount, func(replies []*wire.VoterTime) { finished <- replies })
	replies := <-finished
	if len(replies) < replyCount {
		return rpc.Errorf(rpc.CodeUnavailable, "%d of the root voters %v have reported their uptimes; expected %d", len(replies), otherIDs, replyCount)
	}
	for _, reply := range replies {
		if index := slices.IndexFunc(deadlines, func(deadline *wire.VoterTime) bool { return deadline.NodeId == reply.NodeId }); index >= 0 {
			err = cmp.Or(err, checkAdminDeadline(deadlines[index].Time, reply.Time))
		}
	}
	return err
}

// checkAdminDeadline refuses an attempt that its gateway has abandoned, because the names in it may since have
// passed to other tenants or nodes. deadline may be nil.
func checkAdminDeadline(deadline, now *wire.ProcessTime) error {
	if deadline != nil && (deadline.ProcessId != now.GetProcessId() || deadline.UptimeMs < now.GetUptimeMs()) {
		return rpc.Errorf(rpc.CodeUnavailable, "the attempt has expired: its deadline is {%v}, and the time is {%v}", deadline, now)
	}
	return nil
}
