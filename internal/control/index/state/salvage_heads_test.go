package state

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
	"github.com/corvane/certkv/internal/control/index/store"
)

// writeStoreWithHiddenHead writes three tables. The first has the ownership and the head of key, and the only block of
// the second, which is unreadable, spans both.
func writeStoreWithHiddenHead(t *testing.T, key []byte) (path string) {
	path = t.TempDir()
	database, err := pebble.Open(path, &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	f := newReplayFixture(t)
	require.NoError(t, f.Restore(&consensus.Store{DB: database}))
	f.applyEntry(&wire.IndexEntry{InitialSpans: []*wire.Span{{}}})
	for number, written := range [][]byte{key, wire.AppendIndexKey(nil, 1, []byte("unreadable")), wire.AppendIndexKey(nil, 1, []byte("newest"))} {
		f.applyPut(number+1, written, body.Hash{byte(number)})
		require.NoError(t, database.Set([]byte(consensus.AppliedKey), protocol.AppendUints(nil, 1, f.next.AppliedIndex), pebble.NoSync))
		require.NoError(t, database.Flush())
	}
	require.NoError(t, database.Close())
	tablePaths, err := filepath.Glob(filepath.Join(path, "*.sst"))
	require.NoError(t, err)
	data, err := os.ReadFile(tablePaths[1])
	require.NoError(t, err)
	data[20] ^= 1
	require.NoError(t, os.WriteFile(tablePaths[1], data, 0o600))
	return path
}

func TestSalvageWithoutAnOwnershipRecordNamesOrKeepsHiddenHeads(t *testing.T) {
	key := wire.AppendIndexKey(nil, 1, []byte("hidden"))
	path := writeStoreWithHiddenHead(t, key)
	for _, keepsOlderHeads := range []bool{false, true} {
		var lostKeys []string
		machine := NewSalvager(func(key, _ []byte) { lostKeys = append(lostKeys, string(key)) })
		machine.RoutedSpans, machine.KeepsOlderHeads = keyspan.Set{keyspan.ForTenant(1)}, keepsOlderHeads
		options := salvage.Options{
			Inventories: []*consensus.Inventory{{StorePaths: []string{path}}}, Machine: machine, GetVoters: func() []uint64 { return nil }, OutputPath: t.TempDir(),
		}
		_, err := salvage.RebuildGroup(t.Context(), options)
		require.NoError(t, err)

		database, err := consensus.OpenOfflineDatabase(vfs.Default, options.OutputPath, false)
		require.NoError(t, err)
		require.NoError(t, machine.Restore(&consensus.Store{DB: database}))
		require.True(t, machine.next.Owns(key))
		require.True(t, machine.next.Ownership.Move.EqualVT(&wire.MoveProgress{Phase: PhaseCanceled}))
		head, err := machine.readHead(key)
		require.NoError(t, err)
		require.NoError(t, database.Close())
		if keepsOlderHeads {
			require.NotEmpty(t, head)
			require.Empty(t, lostKeys)
		} else {
			require.Empty(t, head)
			require.Equal(t, []string{string(key)}, lostKeys)
		}
	}
}

func TestSalvageNamesLostKeysFromEntriesAndStoresThatItCannotUse(t *testing.T) {
	makeKey := func(tenantID uint64, name string) []byte { return wire.AppendIndexKey(nil, tenantID, []byte(name)) }
	olderPath, newerPath := writeStoreWithHiddenHead(t, makeKey(1, "in older store")), writeStoreWithHiddenHead(t, makeKey(1, "hidden"))
	unlistedPath := writeStoreWithHiddenHead(t, makeKey(1, "without manifest"))
	require.NoError(t, os.WriteFile(filepath.Join(unlistedPath, "MANIFEST-000001"), []byte("not a manifest"), 0o600))
	database, err := pebble.Open(newerPath, &pebble.Options{DisableWAL: true, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte(consensus.AppliedKey), protocol.AppendUints(nil, 2, 100), pebble.NoSync))
	require.NoError(t, errors.Join(database.Flush(), database.Close()))
	data, err := (&wire.IndexEntry{Writes: []*wire.LoggedWrite{
		{Key: makeKey(1, "in old entry"), Head: encodeHead(t)}, {Key: makeKey(1, "hidden"), Head: encodeHead(t)},
		{Key: makeKey(1, "deleted")}, {Key: makeKey(0, "moved away"), Head: encodeHead(t)},
	}}).MarshalVT()
	require.NoError(t, err)
	fragment := protocol.Log{Base: protocol.Position{Term: 1, Index: 49}, Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(uint64(50)), Data: data}}}

	unusedKeys := []string{"in old entry", "in older store", "without manifest"}
	for keepsOlderHeads, expected := range map[bool][]string{false: append(unusedKeys, "hidden"), true: unusedKeys} {
		var lostKeys []string
		machine := NewSalvager(func(key, _ []byte) { lostKeys = append(lostKeys, string(key[wire.TenantIDSize:])) })
		machine.RoutedSpans, machine.KeepsOlderHeads = keyspan.Set{keyspan.ForTenant(1)}, keepsOlderHeads
		_, err := salvage.RebuildGroup(t.Context(), salvage.Options{
			Inventories: []*consensus.Inventory{{StorePaths: []string{olderPath, newerPath, unlistedPath}, LogFragments: []protocol.Log{fragment}}},
			Machine:     machine, GetVoters: func() []uint64 { return nil }, OutputPath: t.TempDir(),
		})
		require.NoError(t, err)
		require.ElementsMatch(t, expected, lostKeys)
	}
}

func encodeHead(t *testing.T) []byte {
	encoded, err := (&wire.Head{Hash: make([]byte, body.HashSize), Size: 1}).MarshalVT()
	require.NoError(t, err)
	return encoded
}

func (f *replayFixture) listFingerprints() (fingerprints []byte) {
	require.NoError(f.t, f.Restore(f.next.store))
	require.NoError(f.t, f.ReadSnapshot(func(read *Snapshot) (err error) {
		fingerprints, err = read.AppendFingerprints(nil, body.Prefix{}, nil)
		return err
	}))
	return fingerprints
}

func TestSalvageThatLosesTheFingerprintKeyKeepsItsNewOne(t *testing.T) {
	f, hash := newReplayFixture(t), body.Hash{1}
	raise := &wire.IndexEntry{FeatureLevel: release.FeatureLevel3, FingerprintKey: []byte("sixteen byte key")}
	f.applyEntry(raise)
	f.applyPut(1, wire.AppendIndexKey(nil, 1, []byte("key")), hash)
	require.NoError(t, f.next.store.DB.Delete([]byte{store.OwnershipPrefix}, pebble.NoSync))
	require.NoError(t, f.Restore(f.next.store))
	f.unknown.AddKey([]byte{store.OwnershipPrefix})
	_, err := f.CompleteState()
	require.NoError(t, err)

	*f.unknown = salvage.UnknownKeys{}
	require.NoError(t, f.Restore(f.next.store))
	f.applyEntry(raise)
	key := f.next.GetFingerprintKey()
	expected := key.ComputeFingerprint(hash.GetDefaultStorageID())
	require.NotZero(t, key)
	require.Equal(t, expected[:], f.listFingerprints())
}

func TestSalvageCountsTheKeysThatOnlyCompactReferencesRecord(t *testing.T) {
	const counted = "tenant id 0000000000000007 has lost about 2 further keys in 1 of these ranges, which no readable record names"
	const uncounted = "tenant id 0000000000000007 may have lost an unknown number of further keys in 1 of these ranges; the readable references suggest at least 0"
	for _, test := range []struct {
		hasUsage, hasReferences bool
		expected                string
	}{{true, false, counted}, {false, true, counted}, {false, false, uncounted}} {
		f := newReplayFixture(t)
		f.applyEntry(&wire.IndexEntry{FeatureLevel: release.FeatureLevel3})
		for index, name := range []string{"a", "b", "c", "d"} {
			f.applyPut(index+1, wire.AppendIndexKey(nil, 7, []byte(name)), body.Hash{1})
		}
		f.applyPut(5, wire.AppendIndexKey(nil, 8, []byte("a")), body.Hash{1})
		makeHeadKey := func(name string) []byte { return store.AppendHeadKey(nil, wire.AppendIndexKey(nil, 7, []byte(name))) }
		require.NoError(t, f.next.store.DB.DeleteRange(makeHeadKey("a"), makeHeadKey("c"), pebble.NoSync))
		f.unknown.AddSpan(&wire.Span{Start: makeHeadKey("a"), End: makeHeadKey("d")})
		if f.hasUsage = test.hasUsage; !test.hasReferences {
			references := store.GetPrefixBounds(store.CompactReferencePrefix)
			require.NoError(t, f.next.store.DB.DeleteRange(references.Lower, references.Upper, pebble.NoSync))
			f.unknown.AddSpan(&wire.Span{Start: references.Lower, End: references.Upper})
		}
		losses, err := f.CompleteState()
		require.NoError(t, err)
		require.Equal(t, [][]byte{makeHeadKey("c")[1:]}, f.lostKeys)
		losses = slices.DeleteFunc(losses, func(loss string) bool { return !strings.Contains(loss, "further keys") })
		require.Equal(t, []string{test.expected}, losses)
	}
}
