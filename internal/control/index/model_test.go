package index

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

// The moving span is ["b", "e").
var modelNames = []string{"a", "b", "c", "d", "e"}

type sentWrite struct {
	write *wire.Write
	// result is that of the attempt that was executed, if any.
	result *wire.WriteResult
}

// model is the expected content of both groups together.
type model struct {
	h            *harness
	heads        map[string]*wire.Head
	lastVersions map[string]uint64
	sent         []*sentWrite
	// owner has the moving span. It is 0 between release and activation.
	owner uint32
	move  *testMove
	steps []*wire.StepMoveRequest // of finished moves
}

func TestRandomHistoriesMatchAModelOnEveryReplica(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{h: newHarness(t), heads: map[string]*wire.Head{}, lastVersions: map[string]uint64{}, owner: firstGroup}
		t.Repeat(map[string]func(*rapid.T){
			"write": m.commitWrites, "write again": m.commitWrites, "get": m.checkLookup, "list": m.checkList,
			"move": m.stepMove, "move again": m.stepMove, "duplicate step": m.repeatStep,
			"restart": func(t *rapid.T) { m.h.restart(drawGroup(t)) },
			"flush":   m.flushStore,
			"upgrade": func(*rapid.T) { m.h.setFeatureLevel(release.FeatureLevel3) },
			"evict":   func(t *rapid.T) { m.h.service.getGroup(drawGroup(t)).machine.ClearCache() },
			"wait": func(t *rapid.T) {
				m.h.advanceClock(time.Duration(rapid.IntRange(0, 4000).Draw(t, "ms")) * time.Millisecond)
			},
		})
		for _, groupID := range []uint32{firstGroup, secondGroup} {
			checkDerivedState(t, m.h.replicas[groupID])
			checkFollower(t, m.h.replicas[groupID])
		}
	})
}

func (m *model) flushStore(t *rapid.T) {
	groupID := drawGroup(t)
	require.NoError(t, m.h.replicas[groupID].store.DB.Flush())
	machine := m.h.service.getGroup(groupID).machine
	require.NoError(t, machine.UpdateFlushedIndex())
	require.Equal(t, machine.GetSummary().AppliedIndex, machine.FlushedIndex.Load())
}

func drawGroup(t *rapid.T) uint32 { return rapid.Uint32Range(firstGroup, secondGroup).Draw(t, "group") }

func (m *model) getOwner(name string) uint32 {
	if name >= "b" && name < "e" {
		return m.owner
	}
	return firstGroup
}

func (m *model) getLiveHead(name string, timeMs int64) *wire.Head {
	if head := m.heads[name]; head != nil && (head.ExpiresAtMs == 0 || head.ExpiresAtMs > timeMs) {
		return head
	}
	return nil
}

func (m *model) drawWrite(t *rapid.T) *sentWrite {
	if len(m.sent) > 0 && rapid.IntRange(0, 3).Draw(t, "retry") == 0 {
		return m.sent[rapid.IntRange(0, len(m.sent)-1).Draw(t, "request")]
	}
	name := rapid.SampledFrom(modelNames).Draw(t, "key")
	write := m.h.newDelete(name)
	if value := rapid.SampledFrom([]string{"x", "yy", "zzz", "delete"}).Draw(t, "value"); value != "delete" {
		write = m.h.newPut(name, value)
		write.TtlMs = rapid.SampledFrom([]int64{0, 0, 1000, 5000}).Draw(t, "ttl")
	}
	write.Condition = rapid.SampledFrom([]*wire.Condition{nil, nil, {MustNotExist: true}, {MatchVersions: []uint64{m.lastVersions[name]}}}).Draw(t, "condition")
	m.sent = append(m.sent, &sentWrite{write: write})
	return m.sent[len(m.sent)-1]
}

// commitWrites keeps several entries in flight, so that the previous heads in the later ones are stale.
func (m *model) commitWrites(t *rapid.T) {
	groupID := drawGroup(t)
	replica, g := m.h.replicas[groupID], m.h.service.getGroup(groupID)
	isFrozen, timeMs := m.h.getMove(groupID).GetPhase() == state.PhaseFrozen, m.h.runtime.now.UnixMilli()
	var checks []func()
	for range rapid.IntRange(1, 6).Draw(t, "count") {
		sent := m.drawWrite(t)
		started := m.h.startCommit(groupID, sent.write)
		if rapid.Bool().Draw(t, "ends entry") {
			g.committer.proposeQueued()
		}
		checks = append(checks, func() { m.checkWrite(t, groupID, isFrozen, timeMs, sent, started.response.Results[0]) })
	}
	g.committer.proposeQueued()
	replica.applyLog()
	for _, check := range checks {
		check()
	}
}

func (m *model) checkWrite(t *rapid.T, groupID uint32, isFrozen bool, timeMs int64, sent *sentWrite, result *wire.WriteResult) {
	write := sent.write
	name := string(write.Key[wire.TenantIDSize:])
	isOwned, isLate := m.getOwner(name) == groupID, write.DeadlineMs < m.h.getElapsedMs()
	switch {
	case sent.result != nil && !isLate && (isOwned || result.Status != notOwned):
		require.Equal(t, sent.result, result)
	case !isOwned || isFrozen && name >= "b" && name < "e":
		require.Equal(t, notOwned, result.Status)
	case isLate:
		require.Equal(t, deadlineExceeded, result.Status)
	case !state.IsConditionMet(write.Condition, m.getLiveHead(name, timeMs).GetVersion()):
		require.Equal(t, preconditionFailed, result.Status)
		sent.result = result
	case len(write.Hash) == 0:
		require.Equal(t, committed, result.Status)
		sent.result, m.heads[name] = result, nil
	default:
		require.Equal(t, committed, result.Status)
		require.Greater(t, result.Version, m.lastVersions[name])
		head := &wire.Head{Version: result.Version, Hash: write.Hash, Size: write.Size, AttributeBytes: uint32(len(write.Key) - wire.TenantIDSize), ReceiptNodeIds: []uint32{1, 2}}
		if write.TtlMs > 0 {
			head.ExpiresAtMs = timeMs + write.TtlMs
			head.ElapsedExpiryMs = m.h.getElapsedMs() + write.TtlMs
		}
		sent.result, m.heads[name], m.lastVersions[name] = result, head, result.Version
	}
}

func (m *model) checkLookup(t *rapid.T) {
	request := &wire.LookupRequest{GroupId: drawGroup(t)}
	names := rapid.SliceOfN(rapid.SampledFrom(modelNames), 1, 6).Draw(t, "keys")
	for _, name := range names {
		request.Keys = append(request.Keys, makeKey(name))
	}
	response := call(m.h, m.h.service.Lookup, request)
	for index, name := range names {
		isOwned := m.getOwner(name) == request.GroupId
		require.Equal(t, !isOwned, slices.Contains(response.UnownedIndexes, uint32(index)))
		if isOwned {
			require.Equal(t, m.getLiveHead(name, response.TimeMs), decodeHead(t, response.Heads[index]))
		}
	}
}

func (m *model) checkList(t *rapid.T) {
	if m.owner == 0 {
		t.Skip("no group owns the span")
	}
	var expected []string
	for _, name := range modelNames {
		if m.getLiveHead(name, m.h.runtime.now.UnixMilli()) != nil {
			expected = append(expected, name)
		}
	}
	require.Equal(t, expected, m.h.listNames("", rapid.Uint32Range(1, 5).Draw(t, "limit")))
}

func (m *model) stepMove(t *rapid.T) {
	if m.move == nil {
		number := max(m.h.getMove(firstGroup).GetNumber(), m.h.getMove(secondGroup).GetNumber()) + 1
		m.move = m.h.beginMove(number, m.owner, firstGroup+secondGroup-m.owner, "b", "e")
		return
	}
	move := m.move
	switch m.h.getMove(move.source).Phase {
	case state.PhaseExporting:
		if move.copyChunk(); rapid.Bool().Draw(t, "freeze") {
			move.requirePhase(move.source, state.PhaseFrozen)
		}
		return
	case state.PhaseFrozen:
		move.freezeAndCopy()
		move.requirePhase(move.source, state.PhaseReleased)
		m.owner = 0
		return
	case state.PhaseCanceled:
		move.sendStep(move.target, state.PhaseDiscarding, nil)
	default:
		move.requirePhase(move.target, state.PhaseActive)
		m.owner = move.target
	}
	move.waitUntilSettled()
	m.move, m.steps = nil, append(m.steps, move.steps...)
}

func (m *model) repeatStep(t *rapid.T) {
	steps := m.steps
	if m.move != nil {
		steps = slices.Concat(steps, m.move.steps)
	}
	if len(steps) == 0 {
		t.Skip("no step was sent")
	}
	step := steps[rapid.IntRange(0, len(steps)-1).Draw(t, "step")]
	if step.Chunk != nil {
		step.Chunk.TimeMs = m.h.runtime.now.UnixMilli() // The leader would refuse an old chunk before apply sees it.
	}
	call(m.h, m.h.service.StepMove, step)
}

// dumpRecords returns the records with one of prefixes.
func dumpRecords(t require.TestingT, database *consensus.Store, prefixes ...byte) map[string]string {
	iterator, err := database.DB.NewIter(nil)
	require.NoError(t, err)
	records := map[string]string{}
	for _, prefix := range prefixes {
		require.NoError(t, store.ScanBounds(iterator, store.GetPrefixBounds(prefix), func(key, value []byte) bool {
			records[string(key)] = string(value)
			return true
		}))
	}
	require.NoError(t, iterator.Close())
	return records
}

// checkDerivedState recomputes the secondary indexes and the usage from the heads.
func checkDerivedState(t require.TestingT, replica *testReplica) {
	expected, total, current := map[string]string{}, state.Usage{}, replica.machine.GetSummary()
	for databaseKey, encoded := range dumpRecords(t, replica.store, store.HeadPrefix) {
		key := []byte(databaseKey[1:])
		head := decodeHead(t, new(store.HeadCodec).Decode(key, []byte(encoded)))
		if isCompact := store.IsCompactHead([]byte(encoded)); current.Ownership.Migration == nil {
			require.Equal(t, current.HasFeatureLevel(release.FeatureLevel3), isCompact, "key %q", key)
		}
		require.True(t, current.Owns(key) || !state.IsSettled(current.Ownership.Move) && keyspan.Contains(current.Ownership.Move.Span, key))
		if id := head.GetBodyRef().StorageID; store.IsCompactHead([]byte(encoded)) && head.Size < store.MinFullReferenceSize {
			expiry, err := (&wire.Head{ExpiresAtMs: head.ExpiresAtMs, ElapsedExpiryMs: head.ElapsedExpiryMs, EarliestExpiryMs: head.EarliestExpiryMs, OutageCount: head.OutageCount}).MarshalVT()
			require.NoError(t, err)
			reference := store.AppendCompactReferenceKey(nil, new(current.GetFingerprintKey()), id, key)
			expected[string(reference)] = string(binary.AppendUvarint(nil, uint64(head.Size)<<1)) + string(expiry)
		} else {
			expected[string(store.AppendReferenceKey(nil, id, key))] = string(binary.BigEndian.AppendUint32(nil, head.Size))
		}
		if head.ExpiresAtMs != 0 {
			expected[string(store.AppendExpiryKey(nil, store.ExpiryPrefix, head.ExpiresAtMs, key))] = ""
		}
		if head.ElapsedExpiryMs != 0 {
			expected[string(store.AppendExpiryKey(nil, store.ElapsedExpiryPrefix, head.ElapsedExpiryMs, key))] = ""
		}
		total = state.Usage{KeyCount: total.KeyCount + 1, ValueBytes: total.ValueBytes + uint64(head.Size), AttributeBytes: total.AttributeBytes + uint64(head.AttributeBytes)}
	}
	require.Equal(t, expected, dumpRecords(t, replica.store, store.ReferencePrefix, store.CompactReferencePrefix, store.ExpiryPrefix, store.ElapsedExpiryPrefix))
	require.Equal(t, total, replica.machine.Tenants.GetUsage(testTenant))
	require.Equal(t, total, replica.machine.Tenants.GetTotalUsage())
}

// checkFollower applies the leader's log in other batches, with restarts at other indexes.
func checkFollower(t *rapid.T, leader *testReplica) {
	database, follower := newMemoryStore(t), state.NewMachine(0, newMetrics(nil).applyReads)
	require.NoError(t, follower.Restore(database))
	for log := leader.log; len(log) > 0; {
		count := rapid.IntRange(1, min(len(log), 8)).Draw(t, "batch")
		applyEntries(t, follower, database, log[:count])
		if log = log[count:]; rapid.Bool().Draw(t, "restart") {
			follower = state.NewMachine(0, newMetrics(nil).applyReads)
			require.NoError(t, follower.Restore(database))
		}
	}
	prefixes := []byte{
		store.OwnershipPrefix, store.JournalPrefix, store.HeadPrefix, store.ReferencePrefix, store.ExpiryPrefix, store.ResultPrefix, store.ChangePrefix,
		store.AcceptedClockPrefix, store.ElapsedExpiryPrefix, store.HintPrefix, store.CompactReferencePrefix,
		store.HistoryPrefix, store.HistoryAgePrefix, store.TenantHistoryPrefix, store.RewindPrefix,
	}
	require.Equal(t, dumpRecords(t, leader.store, prefixes...), dumpRecords(t, database, prefixes...))
	require.True(t, maps.Equal(leader.machine.Tenants.Rows, follower.Tenants.Rows))
	require.Equal(t, leader.machine.Tenants.Tombstones.EncodeRuns(), follower.Tenants.Tombstones.EncodeRuns())
}
