package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

func (h *harness) suspendGroup(groupID uint32) {
	replica := h.replicas[groupID]
	replica.Propose(replica.machine.BuildLossEntry(nil), func(any, error) {})
	h.runUntilIdle()
}

// endSuspension assigns to the group what it claims.
func (h *harness) endSuspension(groupID uint32) {
	repair := &wire.RepairGroupRequest{GroupId: groupID, Number: 1 << wire.RecoveryGenerationNumberShift}
	repair.Assignment = &wire.SpanAssignment{Spans: call(h, h.service.RepairGroup, repair).Spans}
	call(h, h.service.RepairGroup, repair)
}

func TestClockStepCancelsTheMoveOfASuspendedGroupAndKeepsItsSpans(t *testing.T) {
	h := newHarness(t)
	h.publishMap(func(next *clustermap.Map) { next.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2} })
	h.putKeys("moving", "other")
	h.beginMove(1, firstGroup, secondGroup, "m", "n")
	h.suspendGroup(firstGroup)
	h.acceptJump(firstGroup, time.Hour)
	require.Equal(t, state.PhaseCanceled, h.getMove(firstGroup).Phase)

	h.endSuspension(firstGroup)
	require.NotNil(t, h.getHead(firstGroup, "moving"))
	require.NotNil(t, h.getHead(firstGroup, "other"))
}

func TestSuspendedGroupDelaysAClockStep(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
	h.suspendGroup(firstGroup)
	h.setClocks(firstGroup, 2*time.Hour)
	h.setClocks(firstGroup, 0)
	h.endSuspension(firstGroup)
	require.NotNil(t, h.getHead(firstGroup, "key"))
}

func TestSuspendedGroupNamesTheKeysOfAMissingBody(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newPut("key", "value")})
	h.suspendGroup(firstGroup)
	hash := body.Sum([]byte("value"))
	found := call(h, h.service.FindKeys, &wire.FindKeysRequest{GroupId: firstGroup, StorageIds: [][]byte{hash[:]}})
	require.Equal(t, [][]byte{makeKey("key")}, found.Keys)
}
