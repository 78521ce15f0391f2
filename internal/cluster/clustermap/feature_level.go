package clustermap

import (
	"fmt"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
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

// CheckPeerRelease refuses the registered process of peer if it behaves as at feature level 1. Release 33871786 does so
// while the map has a node of that level, and would also log this release's requests for replicas that cannot read them.
func (m *Map) CheckPeerRelease(peer *wire.Node) error {
	if peer.MaxFeatureLevel == release.FeatureLevel2 && !m.HasFeatureLevel(release.FeatureLevel2) {
		for _, node := range m.Nodes {
			if node.MaxFeatureLevel == 1 && node.State != wire.NodeState_NODE_STATE_REMOVED {
				return release.CheckPeer(node.Name, node.Release, node.MaxFeatureLevel)
			}
		}
	}
	return release.CheckPeer(peer.Name, peer.Release, peer.MaxFeatureLevel)
}
