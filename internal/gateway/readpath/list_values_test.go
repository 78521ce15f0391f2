package readpath

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestListedValueAndEntryAreOfOneVersionWhenTheKeyChanges(t *testing.T) {
	for name, change := range map[string]struct {
		head     *wire.Head
		expected []any
	}{
		"deleted":  {nil, nil},
		"replaced": {fakecluster.NewHead(2, "newer"), []any{uint64(2), 5, []byte("newer")}},
		"emptied":  {fakecluster.NewHead(2, ""), []any{uint64(2), 0, []byte{}}},
		"grown":    {fakecluster.NewHead(2, strings.Repeat("x", maxListedValueSize+1)), []any{uint64(2), maxListedValueSize + 1, []byte(nil)}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFakeCluster(t, func(c *fakeCluster) {
				c.OnList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
					entry := wire.AppendListEntry(nil, []byte(string(request.Start)+"key"), &wire.ListedHead{Version: 1, Size: 3, Hash: body.Sum([]byte("old"))})
					return &wire.ListKeysResponse{NextStart: request.End, Entries: new(wire.ListPacker).AppendEntry(nil, entry)}
				}
				c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return change.head, nil }
				c.Bodies[4][body.Sum(nil)] = []byte{}
				c.LeaderValue = []byte("newer")
			})
			var actual []any
			_, cursor, err := c.beginOperation(t).ListValues(ListQuery{Limit: 10}, nil, func(listed ListedValue) {
				actual = append(actual, listed.Entry.GetVersion(), int(listed.Entry.GetSize()), listed.Value)
			})
			require.NoError(t, err)
			require.Empty(t, cursor)
			require.Equal(t, change.expected, actual)
		})
	}
}
