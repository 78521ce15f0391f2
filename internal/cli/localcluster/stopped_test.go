package localcluster

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeCountsAsStoppedDirectlyAfterSIGKILL(t *testing.T) {
	command := exec.Command("dd", "if=/dev/zero", "bs=256M", "count=1") // Freeing its buffer delays the exit.
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	state, err := readProcessState(command.Process.Pid)
	require.NoError(t, err)
	description := &Description{Nodes: []Node{{PID: command.Process.Pid, StartTicks: state.startTicks, CredentialsFile: "count=1"}}}
	require.Empty(t, listStoppedNodes(t.Context(), description.Nodes))
	require.NoError(t, command.Process.Kill())
	require.Len(t, listStoppedNodes(t.Context(), description.Nodes), 1)
}
