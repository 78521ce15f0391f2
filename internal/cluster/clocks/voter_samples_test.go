package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSamplesThatWereProbedBeforeALocalStepAreUnusable(t *testing.T) {
	const pause = time.Minute
	samples, nodeIDs := NewVoterSamples(1, 2*time.Second, makeLocal(0, 0)), []uint32{1, 2, 3}
	recordSamples := func(receivedAge, roundTrip, offset time.Duration) {
		for _, nodeID := range nodeIDs[1:] {
			samples.RecordSample(nodeID, makeLocal(receivedAge, offset).UnixMs, startTime.Add(receivedAge), roundTrip)
		}
	}
	recordSamples(0, 0, 0)
	_, _, ok := samples.ComputeMedians(nodeIDs, makeLocal(time.Second, 0), false)
	require.True(t, ok)

	resumed := makeLocal(time.Second+time.Millisecond, pause)
	require.False(t, samples.IsNewerThan(2, time.Hour, resumed))
	recordSamples(time.Second+time.Millisecond, time.Millisecond, 0) // These answers waited through the pause.
	_, _, ok = samples.ComputeMedians(nodeIDs, resumed, false)
	require.False(t, ok)

	recordSamples(time.Second+time.Millisecond, 0, pause)
	lowerMs, _, ok := samples.ComputeMedians(nodeIDs, resumed, false)
	require.True(t, ok)
	require.Equal(t, resumed.UnixMs, lowerMs)
}
