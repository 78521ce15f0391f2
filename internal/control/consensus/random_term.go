package consensus

import "github.com/corvane/certkv/internal/cluster/release"

// FeatureReporter is a StateMachine that records the feature level of its cluster.
type FeatureReporter interface {
	// HasFeatureLevel reports whether the applied state has reached level.
	HasFeatureLevel(level uint32) bool
}

// enableRandomTerms waits for feature level 2, because the rejoin of earlier releases fences only one term.
func (r *Replica) enableRandomTerms() {
	if reporter, ok := r.options.Machine.(FeatureReporter); ok && !r.allowsRandomTerms.Load() {
		r.allowsRandomTerms.Store(reporter.HasFeatureLevel(release.FeatureLevel2))
	}
}
