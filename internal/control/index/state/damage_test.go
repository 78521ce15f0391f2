package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
	"github.com/corvane/certkv/internal/control/index/store"
)

// replayFixture applies entries to a store in memory that owns all keys.
type replayFixture struct {
	*Salvager
	t        *testing.T
	lostKeys [][]byte
}

func newReplayFixture(t *testing.T) *replayFixture {
	database, err := consensus.NewMemoryStore()
	require.NoError(t, err)
	t.Cleanup(database.Release)
	f := &replayFixture{t: t}
	f.Salvager = NewSalvager(func(key, _ []byte) { f.lostKeys = append(f.lostKeys, append([]byte{}, key...)) })
	require.NoError(t, f.LoadState(database.DB, &salvage.UnknownKeys{}))
	require.NoError(t, f.Restore(database))
	f.applyEntry(&wire.IndexEntry{InitialSpans: []*wire.Span{{}}})
	return f
}

func (f *replayFixture) applyEntry(entry *wire.IndexEntry) {
	data, err := entry.MarshalVT()
	require.NoError(f.t, err)
	batch := f.next.store.DB.NewBatch()
	defer batch.Close()
	require.NoError(f.t, f.ReplayEntry(batch, consensus.Entry{Index: f.next.AppliedIndex + 1, Data: data}, func() error {
		decoded, _ := new(entryDecoder).decodeEntry(data)
		for mutation := range decoded.iterateMutations { // A salvage counts a written key as known. These tests have one unknown key.
			if f.unknown.Contains(store.AppendHeadKey(nil, mutation.Key)) {
				*f.unknown = salvage.UnknownKeys{}
			}
		}
		return batch.Commit(pebble.NoSync)
	}))
}

// buildEntry attaches the summary of the key's current head, as a leader does.
func (f *replayFixture) buildEntry(requestNumber int, write *wire.LoggedWrite) *wire.IndexEntry {
	id := makeRequestID(requestNumber)
	write.RequestId = id[:]
	head, err := f.readHead(write.Key)
	require.NoError(f.t, err)
	summary := append([]byte{}, head[:store.ParseHeadSummary(head).Length]...)
	return &wire.IndexEntry{Writes: []*wire.LoggedWrite{write}, BasisIndex: f.next.AppliedIndex, PreviousHeads: [][]byte{summary}}
}

func (f *replayFixture) applyPut(requestNumber int, key []byte, hash body.Hash) {
	head, err := (&wire.Head{Hash: hash[:], Size: 1, Metadata: []byte("[1]"), ReceiptNodeIds: []uint32{1, 2}}).MarshalVT()
	require.NoError(f.t, err)
	f.applyEntry(f.buildEntry(requestNumber, &wire.LoggedWrite{Key: key, Head: head, DomainCount: 2}))
}

func TestSalvageReportsRenewedUnreadableHeadAsLost(t *testing.T) {
	f, key := newReplayFixture(t), wire.AppendIndexKey(nil, 1, []byte("renewed"))
	f.applyPut(1, key, body.Hash{1})
	f.unknown.AddKey(store.AppendHeadKey(nil, key))
	// Both entries have the summary from before the first renewal, so the second renewal fails its condition.
	condition := &wire.Condition{MatchVersions: []uint64{1}}
	first := f.buildEntry(2, &wire.LoggedWrite{Key: key, IsExpiryUpdate: true, TtlMs: 1000, Condition: condition})
	second := f.buildEntry(3, &wire.LoggedWrite{Key: key, IsExpiryUpdate: true, TtlMs: 2000, Condition: condition})
	f.applyEntry(first)
	f.applyEntry(second)
	f.applyPut(4, wire.AppendIndexKey(nil, 1, []byte("later")), body.Hash{2})
	_, err := f.CompleteState()
	require.NoError(t, err)
	require.Equal(t, [][]byte{key}, f.lostKeys)
	require.EqualValues(t, 3, f.next.lastVersion)
}

func TestSearchByHashIgnoresStaleReference(t *testing.T) {
	f, key := newReplayFixture(t), wire.AppendIndexKey(nil, 1, []byte("key"))
	stale, current := body.Hash{1}, body.Hash{2}
	f.applyPut(1, key, current)
	require.NoError(t, f.next.store.DB.Set(store.AppendReferenceKey(nil, stale.GetDefaultStorageID(), key), make([]byte, 4), pebble.NoSync))
	for hash, isExpected := range map[body.Hash]bool{stale: false, current: true} {
		require.NoError(t, f.ReadSnapshot(func(snapshot *Snapshot) error {
			head, _, _, err := snapshot.FindLiveHead(&wire.ListKeysRequest{Hash: hash[:], End: []byte{0xff}}, clocks.Reading{})
			require.Equal(t, isExpected, head != nil, "hash %s", hash)
			return err
		}))
	}
}
