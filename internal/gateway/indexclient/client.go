// Package indexclient makes a gateway's calls to the index groups. Each method is one attempt.
package indexclient

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/peerhealth"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// Client batches the calls of many tasks. It is safe for concurrent use.
type Client struct {
	*node.Base
	offers         valueOffers
	health         peerhealth.Tracker
	termLatencies  termLatencies
	leaders        *leaderTracker
	groupTimes     clocks.GroupTimes
	reporter       clocks.Reporter
	positions      witness.Positions
	pendingReports sync.Map // the set of control nodes with a call of ReportCommits
	rounds         *roundSchedule
	commits        *eventloop.Batcher[*Commit]
	pauseChecks    pauseChecks
	surveys        *eventloop.Batcher[*uptimeSurvey]
	readBarriers   prometheus.Counter
}

// Start returns a client whose background work runs until base is closed.
func Start(base *node.Base, metrics promauto.Factory) *Client {
	c := &Client{Base: base, leaders: startLeaderTracker(base)}
	c.offers.byGroup = map[uint32]groupOffers{}
	c.termLatencies.nodes = map[uint32]termLatency{}
	c.rounds = newRoundSchedule(base.Loop, c.startReadRound)
	c.commits = eventloop.NewScheduledBatcher(base.Loop, base.Loop.Pacing.GetCommitTime, c.sendCommits)
	c.commits.EarlySchedule = base.Loop.Pacing.GetCertifiedCommitTime
	c.pauseChecks.rules, c.pauseChecks.surveys = map[uint32]*wire.PauseCheckRule{}, map[uint32]*uptimeSurvey{}
	c.surveys = eventloop.NewScheduledBatcher(base.Loop, base.Loop.Pacing.GetStoreTime, c.sendSurveys)
	c.readBarriers = metrics.NewCounter(prometheus.CounterOpts{
		Name: "read_barriers_total", Help: "Lookup batches whose term the gateway could not confirm itself.",
	})
	return c
}
