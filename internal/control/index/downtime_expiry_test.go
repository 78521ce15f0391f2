package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// newHarnessWithPendingStep stores the key "live", and then moves the clocks a day ahead.
func newHarnessWithPendingStep(t *testing.T, isDowntime bool) *harness {
	t.Helper()
	h := newHarness(t)
	h.putKeys("live")
	if isDowntime {
		h.startTerm(firstGroup)
	}
	h.replicas[firstGroup].minorityClockOffset = day
	h.setClocks(firstGroup, day)
	return h
}

func TestExpiryWithinDowntimeIsNeverAccepted(t *testing.T) {
	h := newHarnessWithPendingStep(t, true)
	live := h.getHead(firstGroup, "live")
	require.Equal(t, h.runtime.now.Add(day).UnixMilli(), h.startCommit(firstGroup).waitForResponse().LatestTimeMs)
	for _, expected := range []wire.WriteStatus{notOwned, wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST} {
		renewal := h.newDelete("live")
		renewal.IsExpiryUpdate, renewal.ExpiresAtMs = true, h.runtime.now.Add(day).UnixMilli()
		for _, write := range []*wire.Write{h.newAbsolutePut("live", day), h.newAbsolutePut("absent", time.Hour), renewal} {
			h.requireStatus(expected, firstGroup, write)
		}
		h.requireStatus(committed, firstGroup, h.newAbsolutePut("future", day+time.Millisecond))
		h.advanceClock(clocks.DowntimeDelayMs * time.Millisecond)
	}
	require.Equal(t, live, h.getHead(firstGroup, "live"))
}

func TestExpiryWithinAJumpReplacesNoLiveValue(t *testing.T) {
	h := newHarnessWithPendingStep(t, false)
	h.requireStatus(notOwned, firstGroup, h.newAbsolutePut("live", time.Hour))
	h.requireStatus(committed, firstGroup, h.newAbsolutePut("absent", time.Hour))
	h.setClocks(firstGroup, 0)
	h.requireStatus(committed, firstGroup, h.newAbsolutePut("live", time.Hour))
}

func TestValueIsNotServedAfterItsExpiryWhileDowntimeIsPending(t *testing.T) {
	h := newHarnessWithPendingStep(t, true)
	h.commitAll([]*wire.Write{h.newAbsolutePut("absolute", day+time.Second), h.newExpiringPut("relative", time.Second)})
	h.advanceClock(time.Second - time.Millisecond)
	require.Equal(t, []string{"absolute", "live", "relative"}, h.listNames("", 10))
	h.advanceClock(time.Millisecond)
	for _, name := range []string{"absolute", "relative"} {
		h.requireUndecided(name)
		renewal := h.newDelete(name)
		renewal.IsExpiryUpdate, renewal.TtlMs = true, 1000
		h.requireStatus(notOwned, firstGroup, renewal)
	}
}
