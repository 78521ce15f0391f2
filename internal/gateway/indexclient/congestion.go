package indexclient

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

// A round costs its control nodes the same packets whatever its size, so a paced gateway sends a congested group
// fewer and larger ones.
const (
	// minCongestedLatency is below termTimeout, from which a round needs further messages.
	minCongestedLatency    = 40 * time.Millisecond
	congestedRoundInterval = 2 * pace.CommitInterval
)

func getCongestedRoundTime(now time.Time) time.Time {
	return pace.GetNextMultiple(now, congestedRoundInterval)
}

// congestedGroups has the ids of the groups whose last batch of lookups was slow.
type congestedGroups struct{ ids sync.Map }

func (g *congestedGroups) recordLatency(groupID uint32, latency time.Duration) {
	if latency >= minCongestedLatency {
		g.ids.Store(groupID, nil)
	} else {
		g.ids.Delete(groupID)
	}
}

func (g *congestedGroups) hasGroup(groupID uint32) bool {
	_, exists := g.ids.Load(groupID)
	return exists
}
