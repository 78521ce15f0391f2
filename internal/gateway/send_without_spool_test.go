package gateway

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowClientGetsTheWholeResponseWithoutATemporaryDirectory(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	c, content := startFakeCluster(t, func(*fakeCluster) {}), makeRandomValue(1<<20)
	require.NoError(t, os.Remove(directory))
	output := recordingOutput{isSlow: true}
	output.beforeWrite = func(bool) { output.isSlow = len(output.received) < len(content)*9/10 }
	require.NoError(t, c.beginOperation(t).SendParts(&output, [][]byte{content}, func() {}))
	require.True(t, bytes.Equal(content, output.received))
}
