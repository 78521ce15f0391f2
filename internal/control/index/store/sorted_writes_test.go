package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestSortedWritesKeepTheOrderOfOneKeyAndOmitReplacedValues(t *testing.T) {
	const set, remove = pebble.InternalKeyKindSet, pebble.InternalKeyKindDelete
	var writes SortedWrites
	for number, write := range []struct {
		kind pebble.InternalKeyKind
		key  string
	}{
		{set, "refs-b"}, {set, "head-b"}, {remove, "refs-b"}, {set, "head-a"}, {set, "head-b"},
		{set, "refs-b"}, {remove, "head-a"}, {set, "head"}, {remove, "refs-a"}, {set, "head-a"},
		{remove, "refs-c"}, {set, "refs-c"}, {remove, "refs-c"},
	} {
		writes.Add(write.kind, []byte(write.key), fmt.Append(nil, number))
	}
	batch := &pebble.Batch{}
	writes.MoveTo(batch)
	writes.MoveTo(batch)

	var actual []string
	for reader := batch.Reader(); len(reader) > 0; {
		kind, key, value, _, err := reader.Next()
		require.NoError(t, err)
		actual = append(actual, fmt.Sprintf("%s %s=%s", kind, key, value))
	}
	require.Equal(t, []string{
		"SET head=7", "DEL head-a=", "SET head-a=9", "SET head-b=4", "DEL refs-a=", "DEL refs-b=", "SET refs-b=5",
		"DEL refs-c=", "DEL refs-c=",
	}, actual)
}
