package root

import (
	"math"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// HasFeatureLevel reports whether entries are applied with the behavior of level. The map's level does not decide
// that, because an older release applies the entry that raises it without an error.
func (s *State) HasFeatureLevel(level uint32) bool { return s.Header.FeatureLevel >= level }

// raiseFeatureLevel enables what every node supports. A node that is down counts, because it may return unchanged.
func (t *transaction) raiseFeatureLevel() {
	level := uint32(math.MaxUint32)
	for _, node := range t.Map.Nodes {
		if node.State != wire.NodeState_NODE_STATE_REMOVED {
			level = min(level, node.MaxFeatureLevel)
		}
	}
	if level != math.MaxUint32 && level > t.Map.Settings.GetFeatureLevel() {
		t.editMap().Settings = t.Map.Settings.CloneVT()
		t.Map.Settings.FeatureLevel = level
	}
}
