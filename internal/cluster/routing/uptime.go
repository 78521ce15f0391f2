package routing

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/platform/bootclock"
)

const (
	voterUptimeTimeout = 2 * time.Second
	// witnessUptimeTimeout is shorter, because a change proceeds after it.
	witnessUptimeTimeout = time.Second
)

// SampleUptimes gives Pauses a sample of each control node with a replica and of this gateway's witnesses, with which
// it can compare the replies that precede a change. It does not block.
func (r *Router) SampleUptimes() {
	var nodeIDs []uint32
	for _, group := range r.Maps.Get().Groups {
		for _, replicaID := range group.ReplicaIds {
			nodeIDs = append(nodeIDs, clustermap.GetReplicaNodeID(replicaID))
		}
	}
	slices.Sort(nodeIDs)
	r.SurveyUptimes(slices.Compact(nodeIDs), 0, func([]*wire.VoterTime) {})
	r.SurveyWitnessUptimes(func() {})
}

// SurveyUptimes passes the uptimes of control nodes to Pauses. It calls done once, with the first replyCount replies, or
// with fewer after all other calls have failed. Neither it nor done may block.
func (r *Router) SurveyUptimes(nodeIDs []uint32, replyCount int, done func([]*wire.VoterTime)) {
	collect := collectUptimes(len(nodeIDs), replyCount, done)
	for _, nodeID := range nodeIDs {
		r.requestUptime(nodeID, voterUptimeTimeout, collect)
	}
}

// SurveyWitnessUptimes passes to Pauses the uptimes of this gateway's witnesses: storage nodes, which show a pause that
// includes a majority of the voters. It calls done once a quorum has replied, or all but those whose last call failed
// have replied or failed. Neither it nor done may block.
func (r *Router) SurveyWitnessUptimes(done func()) {
	var awaitedIDs []uint32
	if current := r.Maps.Get(); current.HasFeatureLevel(release.FeatureLevel3) {
		for _, nodeID := range witness.ListWritable(current, r.NodeID) {
			if _, isFailing := r.failingWitnessIDs.Load(nodeID); !isFailing {
				awaitedIDs = append(awaitedIDs, nodeID)
				continue
			}
			r.requestUptime(nodeID, witnessUptimeTimeout, func(_ uint32, uptime *wire.ProcessTime) {
				if uptime != nil {
					r.failingWitnessIDs.Delete(nodeID)
				}
			})
		}
	}
	collect := collectUptimes(len(awaitedIDs), witness.Quorum, func([]*wire.VoterTime) { done() })
	for _, nodeID := range awaitedIDs {
		r.requestUptime(nodeID, witnessUptimeTimeout, func(_ uint32, uptime *wire.ProcessTime) {
			if uptime == nil {
				r.failingWitnessIDs.Store(nodeID, true)
			}
			collect(nodeID, uptime)
		})
	}
}

// uptimeHandler gets a nil uptime after a failed call.
type uptimeHandler func(nodeID uint32, uptime *wire.ProcessTime)

// collectUptimes returns the handler of callCount calls, which calls done as SurveyUptimes does.
func collectUptimes(callCount, replyCount int, done func([]*wire.VoterTime)) uptimeHandler {
	var mutex sync.Mutex
	var replies []*wire.VoterTime
	if replyCount == 0 || callCount == 0 {
		done(nil)
	}
	return func(nodeID uint32, uptime *wire.ProcessTime) {
		mutex.Lock()
		defer mutex.Unlock()
		if len(replies) == replyCount {
			return
		}
		if callCount--; uptime != nil {
			replies = append(replies, &wire.VoterTime{NodeId: nodeID, Time: uptime})
		}
		if len(replies) == replyCount || callCount == 0 {
			done(replies)
		}
	}
}

// requestUptime passes the reply to Pauses before handle.
func (r *Router) requestUptime(nodeID uint32, timeout time.Duration, handle uptimeHandler) {
	current, sentAt := r.Maps.Get(), time.Now()
	finish := func(uptime *wire.ProcessTime, err error) {
		if err != nil {
			handle(nodeID, nil)
			return
		}
		r.Pauses.RecordUptime(nodeID, uptime, sentAt, bootclock.Read())
		handle(nodeID, uptime)
	}
	if current.HasFeatureLevel(release.FeatureLevel3) {
		wire.GetUptime.Start(r.Client, current.GetTarget(nodeID), &wire.GetUptimeRequest{}, nil, timeout, finish)
		return
	}
	wire.CallAdmin.Start(r.Client, current.GetTarget(nodeID), &wire.AdminRequest{IsTimeRequest: true}, nil, timeout,
		func(response *wire.AdminResponse, err error) { finish(response.GetTime(), err) })
}
