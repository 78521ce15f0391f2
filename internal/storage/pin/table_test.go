package pin

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

// newHash returns hashes of one shard.
func newHash(number int) (hash body.Hash) {
	binary.LittleEndian.PutUint64(hash[8:], uint64(number))
	return hash
}

func isDeletable(table *Table, hash body.Hash, minEpoch uint64) (isDeleted bool) {
	_ = table.DeleteUnpinned([]body.Hash{hash}, minEpoch, func([]body.Hash) error {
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
	require.False(t, isDeletable(table, body.Hash{200}, 5))
	require.True(t, isDeletable(table, body.Hash{200}, 6))
}

func TestDeleteUnpinnedChecksEachHashInItsOwnShard(t *testing.T) {
	table := &Table{}
	var hashes, expected, deleted []body.Hash
	for number := range 1000 {
		hash := newHash(number)
		hash[0] = byte(number / 100)
		if hashes = append(hashes, hash); number%3 == 0 {
			table.Raise(hash, 2, 0)
		} else {
			expected = append(expected, hash)
		}
	}
	require.NoError(t, table.DeleteUnpinned(hashes, 2, func(unpinned []body.Hash) error {
		deleted = append(deleted, unpinned...)
		return nil
	}))
	require.Equal(t, expected, deleted)
}
