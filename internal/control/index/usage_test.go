package index

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

// usageModel has three tenants. Its span starts inside the first and ends inside the last.
type usageModel struct {
	h           *harness
	random      *rand.Rand
	tenantIDs   []uint64
	span        *wire.Span
	sizes       map[string]int
	hasRestarts bool
}

func newUsageModel(t *testing.T, hasRestarts bool) *usageModel {
	m := &usageModel{
		h: newHarness(t), random: rand.New(rand.NewPCG(1, 0)), sizes: map[string]int{}, hasRestarts: hasRestarts,
		tenantIDs: []uint64{testTenant, testTenant + 1, testTenant + 2},
		span:      &wire.Span{Start: wire.AppendIndexKey(nil, testTenant, []byte("3")), End: wire.AppendIndexKey(nil, testTenant+2, []byte("7"))},
	}
	m.writeKeys(1500)
	return m
}

func (m *usageModel) writeKeys(count int) {
	for range count {
		key := wire.AppendIndexKey(nil, m.tenantIDs[m.random.IntN(len(m.tenantIDs))], fmt.Appendf(nil, "%03d", m.random.IntN(1000)))
		size, isDelete := m.random.IntN(50), m.random.IntN(5) == 0
		write := m.h.newPut("k", strings.Repeat("v", size))
		if isDelete {
			write = m.h.newDelete("k")
		}
		write.Key = key
		for _, groupID := range []uint32{firstGroup, secondGroup} {
			if current := m.h.replicas[groupID].machine.GetSummary(); !current.Owns(key) || current.IsMoving(key, state.PhaseFrozen) {
				continue
			}
			m.h.requireStatus(committed, groupID, write)
			if m.sizes[string(key)] = size; isDelete {
				delete(m.sizes, string(key))
			}
		}
	}
}

// checkStep changes keys, may restart a group, and compares each group's usage with the keys that it owns.
func (m *usageModel) checkStep() {
	m.writeKeys(20)
	for _, groupID := range []uint32{firstGroup, secondGroup} {
		if m.hasRestarts && m.random.IntN(4) == 0 {
			m.h.restart(groupID)
		}
		response := call(m.h, m.h.service.GetUsage, &wire.GetUsageRequest{GroupId: groupID, TenantIds: m.tenantIDs})
		keyCounts, valueBytes := make([]uint64, len(m.tenantIDs)), make([]uint64, len(m.tenantIDs))
		for key, size := range m.sizes {
			if index := store.GetTenantID([]byte(key)) - m.tenantIDs[0]; keyspan.Set(response.OwnedSpans).Find([]byte(key)) != nil {
				keyCounts[index]++
				valueBytes[index] += uint64(size)
			}
		}
		require.Equal(m.h.t, keyCounts, response.KeyCounts, "group %d in %s", groupID, m.h.getMove(groupID).GetPhase())
		require.Equal(m.h.t, valueBytes, response.ValueBytes)
	}
}

func (m *usageModel) checkMove(number uint64, source, target uint32, isCanceled bool) {
	move := &testMove{h: m.h, number: number, span: m.span, source: source, target: target}
	move.requirePhase(source, state.PhaseExporting)
	for !move.copyChunk().IsCaughtUp {
		m.checkStep()
	}
	move.freezeAndCopy()
	m.checkStep()
	sourcePhase, targetPhase := state.PhaseReleased, state.PhaseActive
	if isCanceled {
		sourcePhase, targetPhase = state.PhaseCanceled, state.PhaseDiscarding
	}
	move.requirePhase(source, sourcePhase)
	m.checkStep()
	move.requirePhase(target, targetPhase)
	for stepCount := 0; !state.IsSettled(m.h.getMove(source)) || !state.IsSettled(m.h.getMove(target)); stepCount++ {
		require.Less(m.h.t, stepCount, 1000, "the move does not settle")
		m.checkStep()
		m.h.advanceClock(10 * time.Millisecond)
	}
	m.checkStep()
}

func TestUsageCountsOnlyOwnedKeysInEveryPhaseOfAMove(t *testing.T) {
	for _, hasRestarts := range []bool{false, true} {
		m := newUsageModel(t, hasRestarts)
		m.checkMove(1, firstGroup, secondGroup, true)
		m.checkMove(2, firstGroup, secondGroup, false)
		// From here on, both groups own keys of the first and the last tenant throughout.
		m.span = &wire.Span{Start: wire.AppendIndexKey(nil, testTenant, []byte("5")), End: wire.AppendIndexKey(nil, testTenant+2, []byte("4"))}
		m.checkMove(3, secondGroup, firstGroup, true)
		m.checkMove(4, secondGroup, firstGroup, false)
		m.checkMove(5, firstGroup, secondGroup, false)
	}
}
