package clustermap

import (
	"fmt"

	"github.com/corvane/certkv/internal/cluster/release"
)

// HasFeatureLevel reports whether every node supports level, so that requests and proposals may use its additions.
func (m *Map) HasFeatureLevel(level uint32) bool { return m.Settings.GetFeatureLevel() >= level }

// GetEntryFeatureLevel returns the feature_level of a new log entry. The map of old data keeps a level below 2 until
// every node has registered again, but no process without level 2 is admitted.
func (m *Map) GetEntryFeatureLevel() uint32 {
	return max(m.Settings.GetFeatureLevel(), release.FeatureLevel2)
}

// CheckFeatureLevel refuses a release that lacks commands or formats which the cluster may already use.
func (m *Map) CheckFeatureLevel(release string, maxFeatureLevel uint32) error {
	if level := m.Settings.GetFeatureLevel(); maxFeatureLevel < level {
		return fmt.Errorf("the cluster has feature level %d, and release %q supports only %d; upgrade this node", level, release, maxFeatureLevel)
	}
	return nil
}
