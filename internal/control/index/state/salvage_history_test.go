package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// newHistoryFixture has two versions of key, at the times 2,000 and 3,000.
func newHistoryFixture(t *testing.T, key []byte) *replayFixture {
	f := newReplayFixture(t)
	f.applyEntry(&wire.IndexEntry{FeatureLevel: release.FeatureLevel3, TimeMs: 1000, ElapsedMs: 1, HistorySettings: &wire.SetHistoryRequest{
		Settings: []*wire.HistorySetting{{TenantId: 1, PeriodSeconds: 60}},
	}})
	for number := 2; number <= 3; number++ {
		f.applyEntry(&wire.IndexEntry{TimeMs: int64(1000 * number)})
		f.applyUntimedPut(number, key, body.Hash{byte(number)})
	}
	require.EqualValues(t, 2, f.Tenants.GetTotalUsage().HistoryCount)
	return f
}

func (f *replayFixture) buildUntimedPut(requestNumber int, key []byte, hash body.Hash) *wire.IndexEntry {
	head, err := (&wire.Head{Hash: hash[:], Size: 1, Metadata: []byte("[1]")}).MarshalVT()
	require.NoError(f.t, err)
	return f.buildEntry(requestNumber, &wire.LoggedWrite{Key: key, Head: head, DomainCount: 2, DeadlineMs: 1})
}

func (f *replayFixture) applyUntimedPut(requestNumber int, key []byte, hash body.Hash) {
	f.applyEntry(f.buildUntimedPut(requestNumber, key, hash))
}

func TestSalvageDropsTheHistoryAndReplaysWritesWithoutIt(t *testing.T) {
	key := wire.AppendIndexKey(nil, 1, []byte("key"))
	f := newHistoryFixture(t, key)
	require.NoError(t, f.next.store.DB.DeleteRange(recordSpan.Start, recordSpan.End, pebble.NoSync))
	f.unknown.AddSpan(recordSpan)
	f.applyEntry(&wire.IndexEntry{SweepRecords: []*wire.HistoryRecord{{Key: key, TimeMs: 3000, Version: 2}}, OverQuotaTenantIds: []uint64{1}})
	require.True(t, f.unknown.GetSpans().Covers(journalSpan), "the usage depends on the unknown record")
	f.applyUntimedPut(4, key, body.Hash{4})
	_, err := f.CompleteState()
	require.NoError(t, err)
	require.Empty(t, f.lostKeys)

	secret := f.next.GetFingerprintKey()
	expected := secret.ComputeFingerprint(body.Hash{4}.GetDefaultStorageID())
	require.Equal(t, expected[:], f.listFingerprints())
	require.Empty(t, f.histories)
	require.Equal(t, Usage{KeyCount: 1, ValueBytes: 1}, f.Tenants.GetTotalUsage())
}

func TestSalvageDistrustsARecordThatHasOnlyTheSummaryOfAHead(t *testing.T) {
	key := wire.AppendIndexKey(nil, 1, []byte("key"))
	f := newHistoryFixture(t, key)
	entry := f.buildUntimedPut(4, key, body.Hash{4})
	f.unknown.AddKey(store.AppendHeadKey(nil, key))
	f.applyEntry(entry)
	require.True(t, f.unknown.Contains(store.AppendHistoryKey(nil, store.ChangeID{Key: key, TimeMs: 3000, Version: 3})))
	losses, err := f.CompleteState()
	require.NoError(t, err)
	require.Empty(t, losses)
}
