package pin

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

// newHash returns hashes of one shard.
func newHash(number int) (id body.StorageID) {
	binary.LittleEndian.PutUint64(id[8:], uint64(number))
	return id
}

func isDeletable(table *Table, id body.StorageID, minEpoch uint64) (isDeleted bool) {
	_, _ = table.DeleteUnpinned([]body.StorageID{id}, minEpoch, func([]body.StorageID) error {
		isDeleted = true
		return nil
	})
	return isDeleted
}

func TestPinsAreBoundedAndNeverDecrease(t *testing.T) {
	for name, floorLag := range map[string]uint64{"regular fences": 3, "no fence": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			table, random, expected := &Table{}, rand.New(rand.NewPCG(1, 2)), map[int]uint64{}
			var epoch uint64
			for step := range 50000 {
				epoch = uint64(10 + step/100)
				number, pinEpoch := random.IntN(20000), epoch-random.Uint64N(5)
				table.Raise(newHash(number), pinEpoch, epoch-min(epoch, floorLag))
				expected[number] = max(expected[number], pinEpoch)
			}
			require.Less(t, table.CountPins(), maxShardPinCount)
			for number, pinEpoch := range expected {
				require.False(t, isDeletable(table, newHash(number), pinEpoch))
				require.True(t, isDeletable(table, newHash(number), epoch+1))
			}
			require.True(t, isDeletable(table, newHash(-1), epoch-2), "recent pins stay exact")
		})
	}
}

func TestRepeatedPutsPinOnlyTheirBody(t *testing.T) {
	table := &Table{}
	for step := range 10 * maxShardPinCount {
		table.Raise(newHash(1), uint64(7-step%3), 1)
	}
	require.False(t, isDeletable(table, newHash(1), 7))
	require.True(t, isDeletable(table, newHash(2), 1))
	table.Raise(newHash(0), 7, 1)
	require.False(t, isDeletable(table, newHash(0), 7), "a pin that follows a deletion")
}

func TestRaiseAllPinsEveryBody(t *testing.T) {
	table := &Table{}
	table.RaiseAll(5)
	table.RaiseAll(3)
	require.False(t, isDeletable(table, body.StorageID{200}, 5))
	require.True(t, isDeletable(table, body.StorageID{200}, 6))
}

func TestDeleteUnpinnedChecksEachHashInItsOwnShard(t *testing.T) {
	table := &Table{}
	var ids, expected, deleted []body.StorageID
	for number := range 1000 {
		id := newHash(number)
		id[0] = byte(number / 100)
		if ids = append(ids, id); number%3 == 0 {
			table.Raise(id, 2, 0)
		} else {
			expected = append(expected, id)
		}
	}
	isPostponed, err := table.DeleteUnpinned(ids, 2, func(unpinned []body.StorageID) error {
		deleted = append(deleted, unpinned...)
		return nil
	})
	require.NoError(t, err)
	require.False(t, isPostponed)
	require.Equal(t, expected, deleted)
}

func TestHoldOrBasePinPostponesADeletion(t *testing.T) {
	held, merged, id := &Table{}, &Table{}, newHash(1)
	held.Hold(id, 1, time.Hour)
	merged.RaiseAll(1)
	for _, table := range []*Table{held, merged} {
		isPostponed, err := table.DeleteUnpinned([]body.StorageID{id}, 1, nil)
		require.NoError(t, err)
		require.True(t, isPostponed)
	}
}
