package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// updateAt passes right clocks, and a committed time of that instant.
func updateAt(t *testing.T, leader *Leader, age time.Duration) Reading {
	local := Local{Now: startTime.Add(age), UnixMs: startTime.Add(age).UnixMilli()}
	reading, ok := leader.Update(Input{
		Local: local, SampledAt: local.Now, Term: 1, HasSamples: true, LowerMs: local.UnixMs, UpperMs: local.UnixMs,
		CommittedTimeMs: local.UnixMs, CommittedElapsedMs: 1 + age.Milliseconds(), CommittedClock: &wire.AcceptedClock{OffsetMs: startTime.UnixMilli() - 1},
	})
	require.True(t, ok)
	return reading
}

func TestLeaderDiscardsStateWithAFlippedBit(t *testing.T) {
	for bit := range 63 {
		for name, damage := range map[string]func(*Leader){
			"startedAt":      func(l *Leader) { l.startedAt = l.startedAt.Add(-1 << bit) },
			"startElapsedMs": func(l *Leader) { l.startElapsedMs ^= 1 << bit },
			"OffsetMs":       func(l *Leader) { l.accepted.OffsetMs ^= 1 << bit },
			"anchorOffsetMs": func(l *Leader) { l.anchorOffsetMs ^= 1 << bit },
		} {
			leader := NewLeader(NewNode(Local{Now: startTime, UnixMs: startTime.UnixMilli()}), nil)
			updateAt(t, leader, 0)
			damage(leader)
			nowMs := startTime.Add(time.Second).UnixMilli()
			require.Equal(t, Reading{NowMs: nowMs, LatestMs: nowMs, ElapsedMs: 1001}, updateAt(t, leader, time.Second), "field=%s bit=%d", name, bit)
			require.Nil(t, leader.accepted.PendingStep, "field=%s bit=%d", name, bit)
		}
	}
}

func TestAdvancedReadingFailsVerification(t *testing.T) {
	leader := NewLeader(NewNode(Local{Now: startTime, UnixMs: startTime.UnixMilli()}), nil)
	for _, field := range []*int64{nil, &leader.reading.NowMs, &leader.reading.ElapsedMs} {
		updateAt(t, leader, 0)
		if field != nil {
			*field++
		}
		entry := &wire.IndexEntry{}
		leader.StampEntry(entry, false, 0)
		require.Equal(t, field == nil, leader.VerifyTimes(entry))
	}
}
