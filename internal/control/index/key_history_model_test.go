package index

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const modelPeriod = 20 * time.Second

// The names test the order of escaped keys.
var historyNames = []string{"a", "a\x00", "a\x00\x00", "a\x01", "b", "c"}

// modelChange has an empty value for a delete.
type modelChange struct {
	value               string
	version             uint64
	timeMs, expiresAtMs int64
}

// historyModel has every change of each key. Nothing but the period may cost the groups any of them.
type historyModel struct {
	h          *harness
	changes    map[string][]modelChange
	timesMs    []int64
	move       *testMove
	moveNumber uint64
}

func (m *historyModel) findOwner(name string) uint32 {
	if summary := m.h.replicas[firstGroup].machine.GetSummary(); summary.Owns(makeKey(name)) {
		return firstGroup
	}
	return secondGroup
}

func (m *historyModel) writeKey(t *rapid.T) {
	name, change := rapid.SampledFrom(historyNames).Draw(t, "name"), modelChange{}
	write := m.h.newDelete(name)
	if ttlSeconds := rapid.IntRange(-1, 3).Draw(t, "ttl"); ttlSeconds >= 0 {
		change.value = fmt.Sprint("value ", m.h.requestCount)
		write = m.h.newPut(name, change.value)
		write.TtlMs = int64(ttlSeconds) * 1000
	}
	groupID := m.findOwner(name)
	result := m.h.requireStatus(committed, groupID, write)
	change.version, change.expiresAtMs, change.timeMs = result.Version, result.ExpiresAtMs, m.h.replicas[groupID].machine.GetSummary().TimeMs
	m.changes[name] = append(m.changes[name], change)
}

func (m *historyModel) stepMove(t *rapid.T) {
	switch step := rapid.IntRange(0, 3).Draw(t, "step"); {
	case m.move == nil:
		index := rapid.IntRange(0, len(historyNames)-2).Draw(t, "index")
		source, end := m.findOwner(historyNames[index]), historyNames[index+1]
		m.moveNumber++
		m.move = m.h.beginMove(m.moveNumber, source, firstGroup+secondGroup-source, historyNames[index], end)
	case step == 0 || m.h.getMove(m.move.source).Phase == state.PhaseCanceled:
		m.move.sendStep(m.move.source, state.PhaseCanceled, nil)
		m.move.sendStep(m.move.target, state.PhaseDiscarding, nil)
		m.move.waitUntilSettled()
		m.move = nil
	case step == 1:
		m.move.finish()
		m.move = nil
	default:
		call(m.h, m.h.service.VerifyExport, &wire.VerifyExportRequest{GroupId: m.move.source, Number: m.move.number, Chunk: m.move.copyChunk()})
	}
}

func (m *historyModel) getValue(name string, timeMs int64) (value string) {
	for _, change := range m.changes[name] {
		if change.timeMs <= timeMs {
			if value = change.value; store.IsExpired(change.expiresAtMs, timeMs) {
				value = ""
			}
		}
	}
	return value
}

func (m *historyModel) checkReads(t *rapid.T) {
	m.timesMs = append(m.timesMs, m.h.takeTimeMs())
	asOfMs := rapid.SampledFrom(m.timesMs).Draw(t, "time")
	startMs := m.h.runtime.now.Add(-modelPeriod).UnixMilli()
	var expectedNames []string
	for _, name := range historyNames {
		if asOfMs < startMs {
			m.h.requireGone(m.findOwner(name), name, asOfMs)
			continue
		}
		m.h.requireValueAsOf(m.findOwner(name), name, asOfMs, m.getValue(name, asOfMs))
		if m.getValue(name, asOfMs) != "" {
			expectedNames = append(expectedNames, name)
		}
		var expected, listed []uint64
		for _, change := range slices.Backward(m.changes[name]) {
			if change.value != "" && change.timeMs > startMs {
				expected = append(expected, change.version)
			}
		}
		for _, version := range m.h.listVersions(m.findOwner(name), name, 2) {
			if len(version.Hash) > 0 && version.WrittenAtMs != 0 {
				listed = append(listed, version.Version)
			}
		}
		require.Equal(t, expected, listed, "key %q", name)
	}
	names, refusal := m.h.listAsOf(asOfMs, 2)
	require.Equal(t, asOfMs < startMs, refusal != nil)
	require.Equal(t, expectedNames, names)
}

func TestHistoryMatchesAModelUnderMovesExpiryAndPruning(t *testing.T) {
	rapid.Check(t, func(rapidT *rapid.T) {
		h := newHistoryHarness(rapidT, modelPeriod)
		m := &historyModel{h: h, changes: map[string][]modelChange{}}
		rapidT.Repeat(map[string]func(*rapid.T){
			"write": m.writeKey, "write again": m.writeKey, "move": m.stepMove, "move again": m.stepMove, "read": m.checkReads,
			"wait": func(t *rapid.T) {
				m.timesMs = append(m.timesMs, h.takeTimeMs())
				h.advanceClock(time.Duration(rapid.IntRange(1, 6000).Draw(t, "ms")) * time.Millisecond)
			},
			"restart": func(t *rapid.T) { h.restart(rapid.Uint32Range(firstGroup, secondGroup).Draw(t, "group")) },
		})
		for m.move != nil {
			m.stepMove(rapidT)
		}
		for _, groupID := range slices.Sorted(maps.Keys(h.replicas)) {
			_, _, isConsistent := auditStore(t, h.replicas[groupID].machine, h.replicas[groupID].store)
			require.True(rapidT, isConsistent)
			checkFollower(rapidT, h.replicas[groupID])
		}
		h.advanceClock(modelPeriod + 10*time.Second)
		for _, replica := range h.replicas {
			require.Empty(rapidT, dumpRecords(rapidT, replica.store, store.HistoryPrefix, store.HistoryAgePrefix))
			checkDerivedState(rapidT, replica)
		}
	})
}
