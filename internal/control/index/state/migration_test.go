package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

func (f *replayFixture) hasCompactHead(key []byte) bool {
	record, closer, err := f.next.store.DB.Get(store.AppendHeadKey(nil, key))
	require.NoError(f.t, err)
	defer closer.Close()
	return store.IsCompactHead(record)
}

// A rewritten head would count as known, although it may be outdated. A known head that stayed as it was would
// contradict a store at a later log index.
func TestSalvageMigratesExactlyTheKnownHeads(t *testing.T) {
	for _, known := range []struct{ hasCounters, hasOwnership bool }{{true, true}, {false, true}, {false, false}} {
		t.Run(fmt.Sprintf("%+v", known), func(t *testing.T) {
			f := newReplayFixture(t)
			knownKey, unknownKey := wire.AppendIndexKey(nil, 1, []byte("known")), wire.AppendIndexKey(nil, 1, []byte("unknown"))
			f.applyPut(1, knownKey, body.Hash{1})
			f.applyPut(2, unknownKey, body.Hash{2})
			f.applyEntry(&wire.IndexEntry{FeatureLevel: release.FeatureLevel3})
			f.unknown.AddKey(store.AppendHeadKey(nil, unknownKey))
			if f.isComplete = known.hasCounters; !known.hasOwnership {
				f.unknown.AddKey([]byte{store.OwnershipPrefix})
			}
			f.applyEntry(&wire.IndexEntry{MigrationStep: &wire.MigrationStep{Keys: [][]byte{knownKey, unknownKey}}})
			require.True(t, f.hasCompactHead(knownKey))
			require.False(t, f.hasCompactHead(unknownKey))
			require.True(t, f.unknown.Contains(store.AppendReferenceKey(nil, body.StorageID{2}, unknownKey)), "a later store has converted it")
			require.Equal(t, known.hasOwnership, f.next.Ownership.Migration == nil)
			require.Equal(t, known.hasOwnership, !f.unknown.Contains([]byte{store.OwnershipPrefix}))
		})
	}
}

func TestSalvageWithoutCountersKnowsTheOwnershipAfterANewFeatureLevelIfTheGroupHadHeads(t *testing.T) {
	for _, hadHeads := range []bool{false, true} {
		f := newReplayFixture(t)
		if hadHeads {
			f.applyPut(1, wire.AppendIndexKey(nil, 1, []byte("key")), body.Hash{1})
		}
		f.isComplete = false
		f.applyEntry(&wire.IndexEntry{FeatureLevel: release.FeatureLevel3})
		require.Equal(t, !hadHeads, f.unknown.Contains([]byte{store.OwnershipPrefix}))
		require.NoError(t, f.Restore(f.next.store))
		require.Equal(t, hadHeads, f.next.HasFeatureLevel(release.FeatureLevel3) && f.next.CanMigrate())
	}
}
