package routing

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/bootclock"
)

const uptimeTimeout = 2 * time.Second

// SampleUptimes gives Pauses a sample of each control node with a replica, with which it can compare the replies that
// precede a change. Unlike a group's elapsed time, an uptime also advances without a leader. It does not block.
func (r *Router) SampleUptimes() {
	var nodeIDs []uint32
	for _, group := range r.Maps.Get().Groups {
		for _, replicaID := range group.ReplicaIds {
			nodeIDs = append(nodeIDs, clustermap.GetReplicaNodeID(replicaID))
		}
	}
	slices.Sort(nodeIDs)
	r.SurveyUptimes(slices.Compact(nodeIDs), 0, func([]*wire.VoterTime) {})
}

// SurveyUptimes passes the uptimes of control nodes to Pauses. It calls done once, with the first replyCount replies, or
// with fewer after all other calls have failed. Neither it nor done may block.
func (r *Router) SurveyUptimes(nodeIDs []uint32, replyCount int, done func([]*wire.VoterTime)) {
	var mutex sync.Mutex
	var replies []*wire.VoterTime
	current, sentAt, pendingCount := r.Maps.Get(), time.Now(), len(nodeIDs)
	if replyCount == 0 || pendingCount == 0 {
		done(nil)
	}
	for _, nodeID := range nodeIDs {
		request := &wire.AdminRequest{IsTimeRequest: true}
		wire.CallAdmin.Start(r.Client, current.GetTarget(nodeID), request, nil, uptimeTimeout, func(response *wire.AdminResponse, err error) {
			if err == nil {
				r.Pauses.RecordUptime(nodeID, response.Time, sentAt, bootclock.Read())
			}
			mutex.Lock()
			defer mutex.Unlock()
			if len(replies) == replyCount {
				return
			}
			if pendingCount--; err == nil {
				replies = append(replies, &wire.VoterTime{NodeId: nodeID, Time: response.Time})
			}
			if len(replies) == replyCount || pendingCount == 0 {
				done(replies)
			}
		})
	}
}
