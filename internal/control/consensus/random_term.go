package consensus

import (
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// FeatureReporter is a StateMachine that records the feature level of its cluster.
type FeatureReporter interface {
	// HasFeatureLevel reports whether the applied state has reached level.
	HasFeatureLevel(level uint32) bool
}

func (r *Replica) getTermMode() protocol.TermMode { return protocol.TermMode(r.termMode.Load()) }

// updateTermMode waits for feature level 2, because the rejoin of earlier releases fences only one term.
func (r *Replica) updateTermMode() {
	reporter, ok := r.options.Machine.(FeatureReporter)
	if ok && r.getTermMode() == protocol.TermModePreVote && reporter.HasFeatureLevel(release.FeatureLevel2) {
		r.termMode.Store(uint32(protocol.TermModeDirect))
	}
}
