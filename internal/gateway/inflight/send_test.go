package inflight

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestResponseInMemoryIsSpilledForASlowClient(t *testing.T) {
	content := fakecluster.MakeRandomValue(1 << 20)
	for _, isSlow := range []bool{false, true} {
		operation, isSpilled := beginRequest(t), false
		require.NoError(t, operation.ReserveMemory(len(content)))
		parts := [][]byte{nil, content[:100], content[100:200_000], {}, content[200_000:]}
		output := fakecluster.RecordingOutput{IsSlow: isSlow, BeforeWrite: func(isTimed bool) {
			if !isTimed {
				require.EqualValues(t, body.ChunkSize, operation.Reservation.GetSize())
				require.Equal(t, make([][]byte, len(parts)), parts)
			}
		}}
		require.NoError(t, operation.SendParts(&output, parts, func() { isSpilled = true }))
		require.Equal(t, isSlow, isSpilled)
		require.True(t, bytes.Equal(content, output.Received))
	}
}

func TestSlowClientGetsTheWholeResponseWithoutATemporaryDirectory(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	operation, content := beginRequest(t), fakecluster.MakeRandomValue(1<<20)
	require.NoError(t, os.Remove(directory))
	output := fakecluster.RecordingOutput{IsSlow: true}
	output.BeforeWrite = func(bool) { output.IsSlow = len(output.Received) < len(content)*9/10 }
	require.NoError(t, operation.SendParts(&output, [][]byte{content}, func() {}))
	require.True(t, bytes.Equal(content, output.Received))
}
