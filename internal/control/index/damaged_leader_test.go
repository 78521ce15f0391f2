package index

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

// overwriteLeaderHead damages the leader of firstGroup. An empty head removes the record.
func (h *harness) overwriteLeaderHead(name string, head []byte) {
	leader, key := h.replicas[firstGroup], store.AppendHeadKey(nil, makeKey(name))
	require.NoError(h.t, leader.store.DB.Delete(key, pebble.NoSync))
	if len(head) > 0 {
		require.NoError(h.t, leader.store.DB.Set(key, head, pebble.NoSync))
	}
	leader.machine.ClearCache()
}

// buildFollower returns an intact replica that has applied the log of firstGroup.
func (h *harness) buildFollower() *state.Machine {
	return h.replayLog(newMemoryStore(h.t), false)
}

// replayLog with shouldReadHeads ignores the leader's copies of heads, as a replica may for any entry.
func (h *harness) replayLog(database *consensus.Store, shouldReadHeads bool) *state.Machine {
	follower := newGroup(h.service, firstGroup).machine
	require.NoError(h.t, follower.Restore(database))
	log := h.replicas[firstGroup].log
	for index := range log {
		logged := log[index]
		if shouldReadHeads {
			entry := &wire.IndexEntry{}
			require.NoError(h.t, entry.UnmarshalVT(logged.Data))
			entry.BasisIndex = 0
			logged.Data = state.EncodeEntry(entry)
		}
		applyEntries(h.t, follower, database, []consensus.Entry{logged})
	}
	return follower
}

func readStoredHead(t *testing.T, m *state.Machine, name string) []byte {
	heads, _, err := m.ReadHeads([][]byte{makeKey(name)}, false)
	require.NoError(t, err)
	return bytes.Clone(heads[0])
}

func TestDivergedLeaderRefusesRequests(t *testing.T) {
	h := newHarness(t)
	h.putKeys("key")
	h.overwriteLeaderHead("key", nil)
	h.replicas[firstGroup].hasDiverged = true
	require.ErrorContains(t, h.startLookup(firstGroup, "key").waitForError(), "no second voter")
	require.ErrorContains(t, h.startCommit(firstGroup, h.newDelete("key")).waitForError(), "no second voter")
}

func TestOldHeadOfLeaderExpiresNoLiveHead(t *testing.T) {
	h := newHarness(t)
	h.requireStatus(committed, firstGroup, h.newExpiringPut("key", 5*time.Second))
	old := readStoredHead(t, h.replicas[firstGroup].machine, "key")
	h.requireStatus(committed, firstGroup, h.newPut("key", "permanent"))
	h.overwriteLeaderHead("key", old)
	require.NoError(t, h.replicas[firstGroup].store.DB.Set(store.AppendExpiryKey(nil, store.ExpiryPrefix, store.ParseExpiry(old).ExpiresAtMs, makeKey("key")), nil, pebble.NoSync))
	h.advanceClock(10 * time.Second)
	require.Empty(t, readStoredHead(t, h.replicas[firstGroup].machine, "key"), "the leader has swept its old head")
	require.NotEmpty(t, readStoredHead(t, h.buildFollower(), "key"))
}

func TestWrongHeadOfLeaderOmitsNoChange(t *testing.T) {
	h := newHarness(t)
	h.requireStatus(committed, firstGroup, h.newPut("key", "first"))
	old := readStoredHead(t, h.replicas[firstGroup].machine, "key")
	h.commitAll([]*wire.Write{h.newPut("key", "second"), h.newPut("deleted", "other")})
	h.overwriteLeaderHead("key", old)
	h.overwriteLeaderHead("deleted", nil)
	h.commitAll([]*wire.Write{h.newPut("key", "first"), h.newDelete("deleted")})

	follower := h.buildFollower()
	require.Empty(t, readStoredHead(t, follower, "deleted"))
	require.NoError(t, follower.ReadSnapshot(func(read *state.Snapshot) error {
		require.Equal(t, encodeReferences("first"), h.readReferences(read))
		return nil
	}))
}

func TestFollowerRefusesOnlyTheExportOfADamagedLeader(t *testing.T) {
	for name, damage := range map[string]func(h *harness, old []byte){
		"intact":       func(*harness, []byte) {},
		"missing head": func(h *harness, _ []byte) { h.overwriteLeaderHead("z", nil) },
		"old head":     func(h *harness, old []byte) { h.overwriteLeaderHead("z", old) },
		"deleted head": func(h *harness, old []byte) { h.overwriteLeaderHead("y", old) },
		"missing change record": func(h *harness, _ []byte) {
			changes := store.GetPrefixBounds(store.ChangePrefix)
			require.NoError(h.t, h.replicas[firstGroup].store.DB.DeleteRange(changes.Lower, changes.Upper, pebble.NoSync))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, names := newHarness(t), makeKeyNames(state.MaxChunkKeyCount)
			h.putKeys(append(names, "z")...)
			old := readStoredHead(t, h.replicas[firstGroup].machine, "z")
			h.putKeys("z")
			cursor := h.beginMove(1, firstGroup, secondGroup, "", "zz").copyChunk().NextCursor
			h.putKeys(names[0])
			damage(h, old)
			chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1, Cursor: cursor})
			if name == "intact" {
				h.commitAll([]*wire.Write{h.newPut("x", "later"), h.newPut(names[0], "later"), h.newDelete("z")})
			}

			follower := h.buildFollower()
			err := follower.ReadSnapshot(func(read *state.Snapshot) error { return follower.VerifyChunk(read, 1, chunk) })
			if name == "intact" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "a replica is damaged")
			}
		})
	}
}

// auditStore returns the primary records, and all records.
func auditStore(t *testing.T, m *state.Machine, database *consensus.Store) (primary, all map[string]string, isConsistent bool) {
	iterator, err := database.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{store.OwnershipPrefix}})
	require.NoError(t, err)
	primary, all = map[string]string{}, map[string]string{}
	audit := m.StartAudit()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		all[string(iterator.Key())] = string(iterator.Value())
		if !audit.AddRecord(iterator.Key(), iterator.Value()) {
			primary[string(iterator.Key())] = string(iterator.Value())
		}
	}
	require.NoError(t, iterator.Close())
	return primary, all, audit.IsConsistent()
}

func TestRebuildUndoesTheEffectsOfWrongCopiesOfHeads(t *testing.T) {
	for name, write := range map[string]func(h *harness){
		"other value": func(h *harness) { h.requireStatus(committed, firstGroup, h.newPut("key", "second")) },
		"same value":  func(h *harness) { h.requireStatus(committed, firstGroup, h.newPut("key", "first")) },
		"expiring":    func(h *harness) { h.requireStatus(committed, firstGroup, h.newPut("expiring", "second")) },
		"put and delete": func(h *harness) {
			h.requireStatus(committed, firstGroup, h.newPut("key", "second"))
			h.requireStatus(committed, firstGroup, h.newDelete("key"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.commitAll([]*wire.Write{h.newPut("key", "first"), h.newExpiringPut("expiring", time.Hour), h.newExpiringPut("swept", time.Second)})
			for _, name := range []string{"key", "expiring", "swept"} {
				h.overwriteLeaderHead(name, nil)
			}
			write(h)
			h.advanceClock(10 * time.Second)

			trustingStore, readingStore := newMemoryStore(t), newMemoryStore(t)
			trusting, reading := h.replayLog(trustingStore, false), h.replayLog(readingStore, true)
			expectedPrimary, _, isConsistent := auditStore(t, reading, readingStore)
			require.True(t, isConsistent)
			primary, _, isConsistent := auditStore(t, trusting, trustingStore)
			require.False(t, isConsistent)
			require.Equal(t, expectedPrimary, primary)
			expectedUsage := reading.Tenants.GetTotalUsage()

			var rebuilt []map[string]string
			for m, database := range map[*state.Machine]*consensus.Store{trusting: trustingStore, reading: readingStore} {
				batch := database.DB.NewBatch()
				require.NoError(t, m.RebuildDerived(batch, m.GetSummary().AppliedIndex+1))
				require.NoError(t, m.Commit(func() error { return batch.Commit(pebble.NoSync) }))
				require.NoError(t, m.Restore(database))
				primary, all, isConsistent := auditStore(t, m, database)
				require.True(t, isConsistent)
				require.Equal(t, expectedPrimary, primary)
				require.Equal(t, expectedUsage, m.Tenants.GetTotalUsage())
				rebuilt = append(rebuilt, all)
			}
			require.Equal(t, rebuilt[0], rebuilt[1])
		})
	}
}

func TestWrongConditionOfLeaderAffectsOnlyItsOwnKeyAndReplica(t *testing.T) {
	for _, value := range []string{"first", "other"} {
		h := newHarness(t)
		oldVersion := h.requireStatus(committed, firstGroup, h.newPut("key", "first")).Version
		old := readStoredHead(t, h.replicas[firstGroup].machine, "key")
		h.requireStatus(committed, firstGroup, h.newPut("key", "second"))
		expectedHead := readStoredHead(t, h.replicas[firstGroup].machine, "key")
		h.overwriteLeaderHead("key", old)
		stale := h.newPut("key", value)
		stale.Condition = &wire.Condition{MatchVersions: []uint64{oldVersion}}
		h.requireStatus(committed, firstGroup, stale)
		acknowledged := h.requireStatus(committed, firstGroup, h.newPut("intact", "value"))

		for _, shouldReadHeads := range []bool{false, true} {
			follower := h.replayLog(newMemoryStore(t), shouldReadHeads)
			require.Equal(t, acknowledged.Version, store.ParseHeadSummary(readStoredHead(t, follower, "intact")).Version)
			require.Equal(t, expectedHead, readStoredHead(t, follower, "key"))
		}
	}
}

// The entry's checksum follows the leader's copy of the previous head, so no replica can detect these flips.
func TestFlippedBitInACopyOfAHeadLosesNoWrite(t *testing.T) {
	for _, value := range []string{"", "first", "second"} { // The empty one stands for a delete.
		h := newHarness(t)
		h.requireStatus(committed, firstGroup, h.newPut("key", "first"))
		write := h.newDelete("key")
		if value != "" {
			write = h.newPut("key", value)
		}
		h.requireStatus(committed, firstGroup, write)
		expectedHead := readStoredHead(t, h.replicas[firstGroup].machine, "key")

		log, entry := h.replicas[firstGroup].log, &wire.IndexEntry{}
		last := &log[len(log)-1]
		require.NoError(t, entry.UnmarshalVT(bytes.Clone(last.Data)))
		copied := entry.PreviousHeads[0]
		require.NotEmpty(t, copied)
		for bitIndex := range 8 * len(copied) {
			copied[bitIndex/8] ^= 1 << (bitIndex % 8)
			last.Data = state.EncodeEntry(entry)
			copied[bitIndex/8] ^= 1 << (bitIndex % 8)
			follower := h.buildFollower()
			require.Equal(t, string(expectedHead), string(readStoredHead(t, follower, "key")), "value=%q, bitIndex=%d", value, bitIndex)
			if value == "" {
				continue
			}
			require.NoError(t, follower.ReadSnapshot(func(read *state.Snapshot) error {
				require.True(t, bytes.Contains(h.readReferences(read), encodeReferences(value)), "value=%q, bitIndex=%d", value, bitIndex)
				return nil
			}))
		}
	}
}
