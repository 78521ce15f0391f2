package index

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/wire"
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
	follower, database := newGroup(h.service, firstGroup).machine, newMemoryStore(h.t)
	require.NoError(h.t, follower.Restore(database))
	log := h.replicas[firstGroup].log
	for index := range log {
		applyEntries(h.t, follower, database, log[index:index+1])
	}
	return follower
}

func readStoredHead(t *testing.T, m *state.Machine, name string) []byte {
	heads, _, err := m.ReadHeads([][]byte{makeKey(name)}, false)
	require.NoError(t, err)
	return bytes.Clone(heads[0])
}

func TestDisputedLeaderRefusesRequests(t *testing.T) {
	h := newHarness(t)
	h.putKeys("key")
	h.overwriteLeaderHead("key", nil)
	h.replicas[firstGroup].isDisputed = true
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
		references, err := read.AppendReferences(nil, body.Prefix{})
		require.Equal(t, encodeReferences("first"), references)
		return err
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
			h, names := newHarness(t), makeKeyNames(state.MaxChunkHeadCount)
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
