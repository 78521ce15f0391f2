package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

const staleRoutes = wire.WriteStatus_WRITE_STATUS_STALE_ROUTES

// moveUnderRoutes moves the keys from start to end, and releases them under the routes of routesEpoch.
func (h *harness) moveUnderRoutes(routesEpoch uint64, source, target uint32, start, end string) {
	move := h.beginMove(routesEpoch, source, target, start, end)
	move.freezeAndCopy()
	move.handover = call(h, h.service.StepMove, &wire.StepMoveRequest{
		GroupId: source, Number: move.number, Span: move.span, Phase: state.PhaseReleased,
		RouteChange: &wire.RouteChange{RoutesEpoch: routesEpoch, TargetGroupId: target},
	}).Handover
	move.requirePhase(target, state.PhaseActive)
	move.waitUntilSettled()
}

func (h *harness) newRoutedDelete(name string, routesEpoch uint64) *wire.Write {
	write := h.newDelete(name)
	write.DeadlineRoutesEpoch = routesEpoch
	return write
}

func TestDeadlineFromBeforeAnImportGetsOnlyAStoredResult(t *testing.T) {
	h := newHarness(t)
	executed, delayed := h.newRoutedDelete("key", 1), h.newRoutedDelete("key", 1)
	h.requireStatus(committed, firstGroup, executed)
	h.moveUnderRoutes(1, firstGroup, secondGroup, "a", "m")
	h.requireStatus(committed, secondGroup, h.newPut("key", "value"))
	h.moveUnderRoutes(2, secondGroup, firstGroup, "a", "m")
	h.moveUnderRoutes(3, firstGroup, secondGroup, "x", "y")
	h.restart(firstGroup)

	h.requireStatus(staleRoutes, firstGroup, delayed)
	h.requireStatus(committed, firstGroup, executed)
	require.NotNil(t, h.getHead(firstGroup, "key"))
	h.requireStatus(committed, firstGroup, h.newRoutedDelete("outside the span", 1))
	h.requireStatus(committed, firstGroup, h.newRoutedDelete("key", 2)) // from a gateway that has followed the handover

	// STALE_ROUTES would claim that no attempt was executed, although its result may have expired.
	delayed.DeadlineMs = 0
	h.requireStatus(deadlineExceeded, firstGroup, delayed)
}

func TestDroppedImportRecordStillEndsOlderDeadlines(t *testing.T) {
	const moveCount = 40
	h := newHarness(t)
	for routesEpoch := uint64(2); routesEpoch < 2+moveCount; routesEpoch++ {
		name := fmt.Sprintf("key%02d", routesEpoch)
		h.moveUnderRoutes(routesEpoch, firstGroup, secondGroup, name, name+"z")
	}
	h.restart(secondGroup)
	require.Less(t, len(h.replicas[secondGroup].machine.GetSummary().Ownership.Imports), moveCount)
	for routesEpoch := uint64(2); routesEpoch < 2+moveCount; routesEpoch++ {
		h.requireStatus(staleRoutes, secondGroup, h.newRoutedDelete(fmt.Sprintf("key%02d", routesEpoch), routesEpoch-1))
	}
	h.requireStatus(committed, secondGroup, h.newRoutedDelete("key02", moveCount/2))
}
