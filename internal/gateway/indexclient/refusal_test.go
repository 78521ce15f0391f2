package indexclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestEachCauseOfARefusedLookupHasItsError(t *testing.T) {
	response := &wire.LookupResponse{UnownedIndexes: []uint32{1, 2, 3}, UncertainIndexes: []uint32{2}, DivergedIndexes: []uint32{3}}
	for keyIndex, expected := range []error{nil, ErrRangeMoving, ErrTimeUncertain, ErrDiverged} {
		require.Equal(t, expected, findRefusal(response, uint32(keyIndex)))
	}
}
