package gateway

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestResponseInMemoryIsSpilledForASlowClient(t *testing.T) {
	c, content := startFakeCluster(t, func(*fakeCluster) {}), makeRandomValue(1<<20)
	for _, isSlow := range []bool{false, true} {
		operation, isSpilled := c.beginOperation(t), false
		require.NoError(t, operation.ReserveMemory(len(content)))
		parts := [][]byte{nil, content[:100], content[100:200_000], {}, content[200_000:]}
		output := recordingOutput{isSlow: isSlow, beforeWrite: func(isTimed bool) {
			if !isTimed {
				require.EqualValues(t, body.ChunkSize, operation.reservation.GetSize())
				require.Equal(t, make([][]byte, len(parts)), parts)
			}
		}}
		require.NoError(t, operation.SendParts(&output, parts, func() { isSpilled = true }))
		require.Equal(t, isSlow, isSpilled)
		require.True(t, bytes.Equal(content, output.received))
	}
}
