package rangemove

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestLoadLeavesACellOnlyWhenItsGroupsAreEven(t *testing.T) {
	current := &clustermap.Map{
		Nodes:  map[uint32]*wire.Node{1: {CellId: 1}, 2: {CellId: 2}},
		Groups: map[uint32]*wire.Group{2: {PreferredLeader: 1}, 3: {PreferredLeader: 1}, 4: {PreferredLeader: 2}},
	}
	for neighborLoad, expectedGroupID := range map[float64]uint32{2e5: 3, 9e5: 4} {
		groups := []groupStats{{id: 2, load: 1e6}, {id: 3, load: neighborLoad}, {id: 4}}
		require.Equal(t, expectedGroupID, Policy{}.withDefaults().planCellMoves(current, groups)[0].targetGroupID)
	}
}

func TestMoveBetweenCellsIsTrimmedToTenants(t *testing.T) {
	makeKey := func(tenantID uint64, key string) []byte { return wire.AppendIndexKey(nil, tenantID, []byte(key)) }
	routes := []*wire.Route{{}, {Start: makeKey(3, "m")}}
	for name, test := range map[string]struct{ start, end, expectedStart, expectedEnd []byte }{
		"partial tenants":        {makeKey(4, "a"), makeKey(9, "b"), makeKey(5, ""), makeKey(9, "")},
		"part of one tenant":     {makeKey(4, "a"), makeKey(4, "b"), makeKey(4, "a"), makeKey(4, "b")},
		"rest of a split tenant": {makeKey(3, "m"), makeKey(9, "b"), makeKey(3, "m"), makeKey(9, "")},
		"unbounded end":          {makeKey(4, "a"), nil, makeKey(5, ""), nil},
	} {
		trimmed := trimToTenants(&wire.Span{Start: test.start, End: test.end}, routes)
		require.Equal(t, [][]byte{test.expectedStart, test.expectedEnd}, [][]byte{trimmed.Start, trimmed.End}, name)
	}
}
