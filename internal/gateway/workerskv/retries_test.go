package workerskv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type pauseDetectedAt time.Time

func (p pauseDetectedAt) HasPausedSince(instant time.Time) bool { return !time.Time(p).Before(instant) }

func TestAnsweredCallIsForgottenAtAPause(t *testing.T) {
	table, startedAt := new(callTable), time.Now()
	earlierPause, laterPause := pauseDetectedAt(startedAt.Add(-time.Second)), pauseDetectedAt(startedAt.Add(time.Millisecond))
	table.addCall(1, startedAt, earlierPause)
	require.False(t, table.takeCall(1, laterPause))
	require.True(t, table.takeCall(1, earlierPause))
}
