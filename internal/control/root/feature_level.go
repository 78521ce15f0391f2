package root

import (
	"math"

	"github.com/corvane/certkv/internal/cluster/wire"
)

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
