package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/indexclient"
)

func TestLookupNamesThePositionOfTheLastWrite(t *testing.T) {
	position := &wire.CommitPosition{Term: 1, Index: 7}
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.commitPosition = position
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		c.onLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			return &wire.Head{Version: request.Witnessed.GetIndex()}, nil
		}
	})
	require.NoError(t, c.putValue(t, "value", answerTimeout))
	for _, needsBarrier := range []bool{false, true} {
		operation, head := c.beginOperation(t), &wire.Head{}
		encoded, err := c.gateway.index.LookUp(operation.task, &indexclient.Lookup{IndexKey: []byte("key"), NeedsBarrier: needsBarrier}, operation.deadline)
		require.NoError(t, err)
		require.NoError(t, head.UnmarshalVT(encoded))
		require.Equal(t, position.Index, head.Version)
	}
}
