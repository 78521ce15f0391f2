package bench

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func observeVersion(version uint64) observation {
	return observation{value: value{Stamp: version, Size: 100}, hasStamp: true, version: version}
}

func recordPut(t *testing.T, history *keyHistory, version uint64, during interval) {
	t.Helper()
	sequence, floor := history.beginWrite(write{Value: observeVersion(version).value, StartedAt: during.start}, 0)
	require.NoError(t, history.acknowledgePut(sequence, floor, observeVersion(version), during))
}

func TestReadMayReturnOldValueOnlyWhileItOverlapsTheOverwrite(t *testing.T) {
	var history keyHistory
	recordPut(t, &history, 1, interval{10, 20})
	recordPut(t, &history, 2, interval{30, 40})
	require.NoError(t, history.checkPresent(observeVersion(1), 0, interval{35, 50}))
	require.ErrorContains(t, history.checkPresent(observeVersion(1), 0, interval{41, 50}), "stale")
	require.NoError(t, history.checkAbsent(interval{15, 60}))
}

func TestReadDecidesOrderOfConcurrentPutAndDelete(t *testing.T) {
	for _, isDeleteLast := range []bool{false, true} {
		var history keyHistory
		deleteSequence, _ := history.beginWrite(write{IsDelete: true, StartedAt: 10}, 0)
		recordPut(t, &history, 1, interval{11, 20})
		history.acknowledgeDelete(deleteSequence, interval{10, 21})
		if isDeleteLast {
			require.NoError(t, history.checkAbsent(interval{30, 40}))
			require.ErrorContains(t, history.checkPresent(observeVersion(1), 0, interval{50, 60}), "resurrected")
		} else {
			require.NoError(t, history.checkPresent(observeVersion(1), 0, interval{30, 40}))
			require.ErrorContains(t, history.checkAbsent(interval{50, 60}), "lost")
		}
	}
}

func TestUnknownPutMayAppearLateButNeverDisappears(t *testing.T) {
	var history keyHistory
	sequence, _ := history.beginWrite(write{Value: observeVersion(2).value, StartedAt: 10}, 0)
	history.abandonWrite(sequence, 20)
	recordPut(t, &history, 1, interval{30, 40})
	require.NoError(t, history.checkPresent(observeVersion(1), 0, interval{50, 60}))
	require.NoError(t, history.checkPresent(observeVersion(2), 0, interval{70, 80}))
	require.Error(t, history.checkPresent(observeVersion(1), 0, interval{90, 100}))
}

func TestPutAnswerMustAgreeWithEarlierAnswers(t *testing.T) {
	var history keyHistory
	recordPut(t, &history, 5, interval{10, 20})
	sequence, floor := history.beginWrite(write{Value: observeVersion(6).value, StartedAt: 30}, 0)
	require.NoError(t, history.checkPresent(observeVersion(6), 0, interval{31, 32}))
	require.ErrorContains(t, history.refuseWrite(sequence), "refused put took effect")
	require.ErrorContains(t, history.acknowledgePut(sequence, floor, observeVersion(7), interval{30, 40}), "with version 6")
	sequence, floor = history.beginWrite(write{StartedAt: 50}, 0)
	require.ErrorContains(t, history.acknowledgePut(sequence, floor, observeVersion(4), interval{50, 60}), "did not increase")
}

func TestExpiryIsNeitherEarlyNorReversible(t *testing.T) {
	betweenSeconds := func(start, end int64) interval { return interval{start * int64(time.Second), end * int64(time.Second)} }
	var history keyHistory
	answer := observeVersion(1)
	answer.expiresAt = 200
	sequence, floor := history.beginWrite(write{Value: answer.value, TTLSeconds: 100, StartedAt: int64(100 * time.Second)}, 0)
	require.NoError(t, history.acknowledgePut(sequence, floor, answer, betweenSeconds(100, 101)))
	require.ErrorContains(t, history.checkAbsent(betweenSeconds(190, 191)), "lost")
	require.NoError(t, history.checkAbsent(betweenSeconds(198, 199)))
	require.ErrorContains(t, history.checkPresent(answer, 0, betweenSeconds(200, 201)), "resurrected")
	require.NoError(t, history.checkAbsent(betweenSeconds(300, 301)))
}

// registerSimulation runs clients against an atomic register, one step of one client per tick.
type registerSimulation struct {
	t                *testing.T
	random           *rand.Rand
	history          keyHistory
	now              int64
	lastVersion      uint64
	current          observation
	steps            [8][]func()
	startTimes       [8]int64
	maxRetainedCount int
}

func (s *registerSimulation) getHorizon() int64 {
	horizon := s.now
	for client, steps := range s.steps {
		if len(steps) > 0 {
			horizon = min(horizon, s.startTimes[client])
		}
	}
	return horizon
}

// planRead returns the steps of a get or list: take effect, receive the answer, check it.
func (s *registerSimulation) planRead() []func() {
	during, floor, hasStamp := interval{start: s.now}, s.history.getVersionFloor(), s.random.IntN(2) == 0
	var answer observation
	return []func(){func() { answer = s.current }, func() { during.end = s.now }, func() {
		answer.hasStamp = hasStamp
		if answer.version == 0 {
			require.NoError(s.t, s.history.checkAbsent(during))
		} else {
			require.NoError(s.t, s.history.checkPresent(answer, floor, during))
		}
	}}
}

func (s *registerSimulation) planWrite() []func() {
	during := interval{start: s.now}
	// Few distinct values make concurrent duplicates common.
	pending := write{IsDelete: s.random.IntN(3) == 0, Value: value{Stamp: s.random.Uint64N(3), Size: 100}, StartedAt: s.now}
	sequence, floor := s.history.beginWrite(pending, s.getHorizon())
	var answer observation
	apply := func() {
		s.lastVersion++
		if !pending.IsDelete {
			answer = observation{value: pending.Value, hasStamp: true, version: s.lastVersion}
		}
		s.current = answer
	}
	switch s.random.IntN(60) {
	case 0:
		return []func(){func() { require.NoError(s.t, s.history.refuseWrite(sequence)) }}
	case 1:
		return []func(){func() { s.history.abandonWrite(sequence, s.now) }, apply}
	}
	return []func(){apply, func() { during.end = s.now }, func() {
		if pending.IsDelete {
			s.history.acknowledgeDelete(sequence, during)
		} else {
			require.NoError(s.t, s.history.acknowledgePut(sequence, floor, answer, during))
		}
	}}
}

func TestLinearizableHistoriesAreAcceptedAndPruned(t *testing.T) {
	for seed := range uint64(200) {
		s := &registerSimulation{t: t, random: rand.New(rand.NewPCG(seed, 0))}
		for s.now = 1; s.now < 2000; s.now++ {
			client := s.random.IntN(len(s.steps))
			switch steps := s.steps[client]; {
			case len(steps) > 0:
				steps[0]()
				s.steps[client] = steps[1:]
			case s.random.IntN(2) == 0:
				s.steps[client], s.startTimes[client] = s.planRead(), s.now
			default:
				s.steps[client], s.startTimes[client] = s.planWrite(), s.now
			}
			s.maxRetainedCount = max(s.maxRetainedCount, len(s.history.writes))
		}
		require.Less(t, s.maxRetainedCount, int(s.history.lastSequence)/2, "seed %d", seed)
	}
}
