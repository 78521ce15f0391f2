package rangemove

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

var appliedBounds = store.Bounds{Lower: []byte(consensus.AppliedKey), Upper: []byte(consensus.AppliedKey + "\x00")}

// changeLastRecord deletes the record if change returns nil.
func changeLastRecord(t *testing.T, replica *consensus.Replica, keys store.Bounds, change func(value []byte) []byte) {
	database := replica.RetainStore()
	defer database.Release()
	iterator, err := database.DB.NewIter(&pebble.IterOptions{LowerBound: keys.Lower, UpperBound: keys.Upper})
	require.NoError(t, err)
	defer iterator.Close()
	require.True(t, iterator.Last())
	if value := change(bytes.Clone(iterator.Value())); value == nil {
		require.NoError(t, database.DB.Delete(iterator.Key(), pebble.NoSync))
	} else {
		require.NoError(t, database.DB.Set(iterator.Key(), value, pebble.NoSync))
	}
	require.NoError(t, database.DB.Flush())
}

// waitUntilApplied waits for the followers of firstGroup, which would otherwise overwrite a damaged record.
func (e *environment) waitUntilApplied(t *testing.T) {
	getIndex := func(hostIndex int) uint64 { return e.Hosts[hostIndex].Replica(firstGroup).Status().AppliedIndex }
	require.Eventually(t, func() bool { return getIndex(0) == getIndex(1) && getIndex(1) == getIndex(2) }, time.Minute, time.Millisecond)
}

// hasSetStoreAside stays true after the replacement, which can end between two reads of Damage.IsReplacing.
func (e *environment) hasSetStoreAside(nodeID int) bool {
	_, err := os.Stat(filepath.Join(e.Directory, fmt.Sprint(nodeID), "damaged", fmt.Sprint("group-", firstGroup)))
	return err == nil
}

// As a leader, such a replica would reuse versions, expire keys, purge a tenant or end a move early, also on the others.
func TestReplicaWithWrongRecordOfTheWholeGroupIsReplacedAtItsStart(t *testing.T) {
	flipBit := func(offset int) func([]byte) []byte {
		return func(value []byte) []byte {
			value[min(offset, len(value)-1)] ^= 1
			return value
		}
	}
	for name, damage := range map[string]struct {
		keys   store.Bounds
		change func(value []byte) []byte
	}{
		"intact":              {store.GetPrefixBounds(store.JournalPrefix), bytes.Clone},
		"lost journal record": {store.GetPrefixBounds(store.JournalPrefix), func([]byte) []byte { return nil }},
		"elapsed time":        {store.GetPrefixBounds(store.JournalPrefix), flipBit(state.CountersSize + 4)},
		"tombstone":           {store.GetPrefixBounds(store.JournalPrefix), flipBit(state.CountersSize + 32)},
		"ownership":           {store.GetPrefixBounds(store.OwnershipPrefix), func(value []byte) []byte { return value[:2] }},
		"applied term":        {appliedBounds, flipBit(0)},
		"applied index":       {appliedBounds, flipBit(1)},
		"accepted clock":      {store.GetPrefixBounds(store.AcceptedClockPrefix), flipBit(1)},
	} {
		t.Run(name, func(t *testing.T) {
			e := startEnvironment(t)
			e.preloadKeys(t, 10)
			require.NoError(t, e.moveSpan(&wire.Span{Start: makeKey(0), End: makeKey(5)}))
			// An entry that is applied before the restart, such as a new leader's first, can overwrite the damage.
			for hasAppliedEntry := true; hasAppliedEntry && !e.hasSetStoreAside(1); {
				e.waitUntilApplied(t)
				replica := e.Hosts[0].Replica(firstGroup)
				appliedIndex := replica.Status().AppliedIndex
				changeLastRecord(t, replica, damage.keys, damage.change)
				e.RestartNode(t, 1)
				hasAppliedEntry = replica.Status().AppliedIndex != appliedIndex
			}
			require.Equal(t, name != "intact", e.hasSetStoreAside(1))
			require.Eventually(t, func() bool { return !e.Hosts[0].Replica(firstGroup).GetDamage().IsReplacing }, time.Minute, 10*time.Millisecond)
		})
	}
}

func TestScrubReplacesAStoreWhoseWrongRecordWasOverwritten(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 10)
	require.NoError(t, e.moveSpan(&wire.Span{Start: makeKey(0), End: makeKey(5)}))
	replica := e.Hosts[0].Replica(firstGroup)
	e.waitUntilApplied(t)
	changeLastRecord(t, replica, store.GetPrefixBounds(store.OwnershipPrefix), func(value []byte) []byte { return value[:2] })
	require.NoError(t, e.moveSpan(&wire.Span{Start: makeKey(5), End: makeKey(9)}))
	for _, host := range e.Hosts {
		host.RequestScrub()
	}
	require.Eventually(t, func() bool { return e.hasSetStoreAside(1) }, time.Minute, time.Millisecond)
}

// A receiver would refuse the snapshot of the damaged leader.
func TestDamagedLeaderLeavesASnapshotToTheIntactVoter(t *testing.T) {
	e := startEnvironment(t)
	getReplica := func(nodeID int) *consensus.Replica { return e.Hosts[nodeID-1].Replica(firstGroup) }
	require.Eventually(t, func() bool {
		for nodeID := 1; nodeID <= 3; nodeID++ {
			_ = getReplica(nodeID).TransferLeadership(2)
		}
		return getReplica(2).Status().IsServingLeader
	}, 30*time.Second, 50*time.Millisecond)
	e.preloadKeys(t, 10)
	changeLastRecord(t, getReplica(2), store.GetPrefixBounds(store.OwnershipPrefix), func(value []byte) []byte { return value[:2] })
	require.NoError(t, e.moveSpan(&wire.Span{Start: makeKey(0), End: makeKey(5)}))
	e.waitUntilApplied(t)
	changeLastRecord(t, getReplica(1), appliedBounds, func([]byte) []byte { return []byte{0xff} })
	e.RestartNode(t, 1)
	require.Eventually(t, func() bool { return e.hasSetStoreAside(2) }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		return !getReplica(1).GetDamage().IsReplacing && !getReplica(2).GetDamage().IsReplacing
	}, time.Minute, 10*time.Millisecond)
}
