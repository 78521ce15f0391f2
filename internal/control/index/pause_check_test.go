package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (h *harness) getPauseCheckRule() *wire.PauseCheckRule {
	return call(h, h.service.GetGroupTime, &wire.GetGroupTimeRequest{GroupId: firstGroup}).PauseCheckRule
}

// isCheckAccepted puts a new key.
func (h *harness) isCheckAccepted(name string, check *wire.PauseCheck) bool {
	request := newExecuteRequest(firstGroup, h.newPut(name, "value"))
	request.PauseCheck = check
	response := call(h, h.service.Execute, request)
	isAccepted := h.getHead(firstGroup, name) != nil
	if !isAccepted {
		require.Equal(h.t, wire.WriteStatus_WRITE_STATUS_PAUSE_CHECK_REQUIRED, response.Results[0].Status)
		require.Equal(h.t, h.getPauseCheckRule(), response.PauseCheckRule)
	}
	return isAccepted
}

func TestPauseCheckFromBeforeAnOutageIsRefused(t *testing.T) {
	for name, causeOutage := range map[string]func(*harness){
		"election": func(h *harness) { h.startTerm(firstGroup) },
		"suspension": func(h *harness) {
			h.suspendedTime = time.Minute
			h.advanceClock(maintenanceInterval)
		},
	} {
		h := newHarness(t)
		h.setFeatureLevel(release.FeatureLevel3)
		check := &wire.PauseCheck{Interval: h.getPauseCheckRule().Interval}
		require.True(t, h.isCheckAccepted("before", check), name)
		causeOutage(h)
		require.False(t, h.isCheckAccepted("after", check), name)
		require.True(t, h.isCheckAccepted("with a client's deadline", nil), name)
		require.True(t, h.isCheckAccepted("repeated", &wire.PauseCheck{Interval: h.getPauseCheckRule().Interval}), name)
	}
}
