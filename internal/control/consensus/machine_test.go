package consensus_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus"
)

// chainState summarizes a sequence of entries. Equal states imply equal sequences.
type chainState struct{ count, hash uint64 }

func (s chainState) add(data []byte) chainState {
	hash := fnv.New64a()
	hash.Write(binary.BigEndian.AppendUint64(nil, s.hash))
	hash.Write(data)
	return chainState{s.count + 1, hash.Sum64()}
}

// chainMachine stores every entry under its ordinal. Restore recomputes the state from all of them,
// so an entry that a crash or a snapshot skipped or repeated changes the hash.
type chainMachine struct {
	history    *history
	pending    chainState
	lossEntry  []byte
	onApply    func(data []byte)
	onClose    func()
	auditCount int

	mutex sync.Mutex
	store *consensus.Store
	state chainState
}

func makeChainKey(ordinal uint64) []byte { return binary.BigEndian.AppendUint64([]byte{1}, ordinal) }

func scanChain(db *pebble.DB) (state chainState, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{1}})
	if err != nil {
		return state, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		state = state.add(iterator.Value())
	}
	return state, errors.Join(iterator.Error(), iterator.Close())
}

func (m *chainMachine) Restore(store *consensus.Store) error {
	state, err := scanChain(store.DB)
	if err != nil {
		return err
	}
	m.history.recordState(state)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.store, m.state, m.pending = store, state, state
	return nil
}

func (m *chainMachine) Apply(batch *pebble.Batch, entry consensus.Entry) (any, error) {
	m.pending = m.pending.add(entry.Data)
	m.history.recordApply(m.pending, entry.Data)
	if m.onApply != nil {
		m.onApply(entry.Data)
	}
	return m.pending, batch.Set(makeChainKey(m.pending.count), entry.Data, nil)
}

func (m *chainMachine) Commit(commitBatch func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = m.pending
	return commitBatch()
}

func (m *chainMachine) BuildLossEntry([]uint32) []byte { return m.lossEntry }

func (m *chainMachine) ListCheckedKinds() []byte { return nil }

func (m *chainMachine) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.store = nil
	if m.onClose != nil {
		m.onClose()
	}
}

func (m *chainMachine) getState() chainState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

// scanStore reads the whole store outside the machine's lock. ok is false after Close.
func (m *chainMachine) scanStore() (state chainState, ok bool, err error) {
	m.mutex.Lock()
	store := m.store
	if store != nil {
		store.Retain()
		defer store.Release()
	}
	m.mutex.Unlock()
	if store == nil {
		return state, false, nil
	}
	state, err = scanChain(store.DB)
	return state, true, err
}

// history checks the safety properties of one group across all replicas and restarts.
type history struct {
	mutex      sync.Mutex
	hashes     map[uint64]uint64 // by entry count
	count      uint64            // the most entries that any replica has applied
	leaders    map[uint64]*consensus.Replica
	applied    map[string]bool
	refused    map[string]bool
	violations []string
}

func newHistory() *history {
	return &history{
		hashes: map[uint64]uint64{}, leaders: map[uint64]*consensus.Replica{}, applied: map[string]bool{}, refused: map[string]bool{},
	}
}

func (h *history) check(condition bool, format string, values ...any) {
	if !condition {
		h.violations = append(h.violations, fmt.Sprintf(format, values...))
	}
}

func (h *history) recordState(state chainState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	expected, ok := h.hashes[state.count]
	h.check(!ok || expected == state.hash, "replicas differ after entry_count=%d", state.count)
	h.hashes[state.count], h.count = state.hash, max(h.count, state.count)
}

func (h *history) recordApply(state chainState, data []byte) {
	h.recordState(state)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.applied[string(data)] = true
	h.check(!h.refused[string(data)], "entry=%.20q was applied after ErrNotAppended", data)
}

func (h *history) recordRefusal(data []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.refused[string(data)] = true
	h.check(!h.applied[string(data)], "entry=%.20q got ErrNotAppended after it was applied", data)
}

func (h *history) recordLeader(term uint64, replica *consensus.Replica) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.leaders[term]
	h.check(previous == nil || previous == replica, "term=%d has two leaders", term)
	h.leaders[term] = replica
}

func (h *history) recordRead(minimumCount uint64, state chainState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.check(state.count >= minimumCount, "stale read: entry_count=%d, expected at least %d", state.count, minimumCount)
}

func (h *history) getCount() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.count
}

func (h *history) listViolations() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.violations
}
