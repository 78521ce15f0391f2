package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestConcurrentReadsSeeTheHeadsOfTheirSnapshot(t *testing.T) {
	const keyCount = 3 * maxReaderCount * minReaderKeyCount
	f, entryCount := newReplayFixture(t), 0
	putKey := func(key []byte) {
		entryCount++
		hash := body.Hash{byte(entryCount)}
		head, err := (&wire.Head{Hash: hash[:], Size: 1}).MarshalVT()
		require.NoError(t, err)
		f.applyEntry(f.buildEntry(entryCount, &wire.LoggedWrite{Key: key, Head: head, DomainCount: 2}))
	}
	keys, indexes := make([][]byte, keyCount), make([]int, keyCount)
	for index := range keys {
		if keys[index], indexes[index] = wire.AppendIndexKey(nil, 1, fmt.Appendf(nil, "%03d", index)), index; index%3 != 0 {
			putKey(keys[index])
		}
	}
	snapshot, err := f.RetainSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	expected, actual := make([][]byte, keyCount), make([][]byte, keyCount)
	require.NoError(t, snapshot.readHeads(keys, expected, indexes))
	require.Nil(t, expected[0])
	require.NotEmpty(t, expected[1])

	putKey(keys[0])
	putKey(keys[1])
	require.NoError(t, readHeadsConcurrently(snapshot.Iterator, keys, actual, indexes))
	require.Equal(t, expected, actual)
}
