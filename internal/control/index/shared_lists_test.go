package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

func (h *harness) startSharedList(fencedFloor, minSharedFloor uint64) *future[wire.ListReferencesResponse] {
	return startCall(h, h.service.ListReferences, &wire.ListReferencesRequest{
		GroupId: firstGroup, Prefixes: []uint32{1}, FencedFloor: fencedFloor, MinSharedFloor: minSharedFloor,
	})
}

// In each trace, a member lists "a" under the floor 1, and "b" is committed before another member asks.
func TestScanIsSharedOnlyWhileItIsValid(t *testing.T) {
	for name, trace := range map[string]struct {
		fencedFloor, minSharedFloor uint64
		action                      func(*harness)
		isShared                    bool
	}{
		"same fence":        {1, 1, func(*harness) {}, true},
		"later fence":       {2, 1, func(h *harness) { h.raiseFloor(firstGroup, 2) }, true},
		"fence is too old":  {2, 2, func(h *harness) { h.raiseFloor(firstGroup, 2) }, false},
		"not requested":     {1, 0, func(*harness) {}, false},
		"group lacks fence": {2, 1, func(*harness) {}, false},
		"expired":           {1, 1, func(h *harness) { h.advanceClock(sharedListLifetime + time.Second) }, false},
		"range has moved":   {1, 1, func(h *harness) { h.beginMove(1, firstGroup, secondGroup, "x", "y").finish() }, false},
		"all have read it": {1, 1, func(h *harness) {
			h.startSharedList(1, 1).waitForResponse()
			h.startSharedList(1, 1).waitForResponse()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.raiseFloor(firstGroup, 1)
			h.putKeys("a")
			first := h.startSharedList(1, 1).waitForResponse()
			h.commitAll([]*wire.Write{h.newPut("b", "b")})
			trace.action(h)
			second := h.startSharedList(trace.fencedFloor, trace.minSharedFloor).waitForResponse()
			if trace.isShared {
				require.Equal(t, first.References, second.References)
				require.EqualValues(t, 1, second.FencedFloor)
			} else {
				require.Equal(t, h.listReferences(firstGroup).References, second.References)
				require.Equal(t, trace.fencedFloor, second.FencedFloor)
			}
		})
	}
}

func TestScanOfAnUnconfirmedCopyIsNotShared(t *testing.T) {
	h := newHarness(t)
	h.raiseFloor(firstGroup, 1)
	h.replicas[firstGroup].independenceErr = consensus.ErrUnavailable
	require.Error(t, h.startSharedList(1, 1).waitForError())
	h.commitAll([]*wire.Write{h.newPut("a", "a")})
	h.replicas[firstGroup].independenceErr = nil
	require.Equal(t, encodeReferences("a"), h.startSharedList(1, 1).waitForResponse().References[0])
}
