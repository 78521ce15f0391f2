package storageclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOnlyLargeStaleUploadsAreRenewed(t *testing.T) {
	for size, expected := range map[int][]uint32{wire.MinKeptStaleUploadSize - 1: nil, wire.MinKeptStaleUploadSize: {4}} {
		c := &Certification{Upload: &Upload{Size: size}}
		require.Error(t, c.recordResult(storeResult{nodeID: 4, status: wire.StoreStatus_STORE_STATUS_STALE_EPOCH}, 1))
		require.Equal(t, expected, c.holders)
		require.Error(t, c.recordResult(storeResult{nodeID: 4, status: wire.StoreStatus_STORE_STATUS_ABSENT}, 1))
		require.Empty(t, c.holders)
	}
}
