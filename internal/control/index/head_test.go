package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Format 1 did not count attributes, so removing one of its heads must not subtract them.
func TestHeadOfFormat1HasNoAttributeUsage(t *testing.T) {
	logged, err := (&wire.Head{Hash: make([]byte, body.HashSize), Size: 5, Metadata: []byte("{}")}).MarshalVT()
	require.NoError(t, err)
	require.Equal(t, state.Usage{KeyCount: 1, ValueBytes: 5}, state.GetHeadUsage(store.ParseHeadSummary(store.AppendHead(nil, 1, store.Expiry{}, logged))))
}

func TestUsageCountsKeysAndMetadataAcrossRestartsAndMoves(t *testing.T) {
	h := newHarness(t)
	requireAttributeBytes := func(groupID uint32, expected uint64) {
		request := &wire.GetUsageRequest{GroupId: groupID, TenantIds: []uint64{testTenant}}
		require.Equal(t, []uint64{expected}, call(h, h.service.GetUsage, request).AttributeBytes)
	}
	write := h.newPut("key", "")
	write.Metadata, write.ContentType = []byte(`"m"`), "a/b"
	h.requireStatus(committed, firstGroup, write)
	h.restart(firstGroup)
	requireAttributeBytes(firstGroup, 9)
	h.beginMove(1, firstGroup, secondGroup, "a", "z").finish()
	requireAttributeBytes(firstGroup, 0)
	requireAttributeBytes(secondGroup, 9)
	h.requireStatus(committed, secondGroup, h.newPut("key", ""))
	requireAttributeBytes(secondGroup, 3)
}
