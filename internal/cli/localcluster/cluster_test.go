package localcluster

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeClustersShareNoAddress(t *testing.T) {
	options := DefaultOptions()
	options.StorageNodeCount, options.ControlNodeCount, options.GatewayCount = 1000, 30, 100
	require.Equal(t, "127.1.0.1:7500", planCluster("", options).Nodes[30].Address)
	isUsed := map[string]bool{}
	for options.Port = 400; options.Port < 65000; options.Port += portsPerCluster {
		require.NoError(t, options.validate())
		for _, node := range planCluster("", options).Nodes {
			require.False(t, isUsed[node.Address] || isUsed[node.SourceIP], "%+v", node)
			isUsed[node.Address], isUsed[node.SourceIP] = true, true
		}
	}
}

func newSmallOptions(t *testing.T) Options {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	options := DefaultOptions()
	options.DomainCount, options.ControlNodeCount, options.StorageNodeCount, options.Port = 3, 3, 3, listener.Addr().(*net.TCPAddr).Port
	return options
}

func TestUpCreatesNothingIfPortIsTaken(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	cluster, options := &Cluster{Directory: filepath.Join(t.TempDir(), "new")}, newSmallOptions(t)
	options.Port = listener.Addr().(*net.TCPAddr).Port
	_, err = cluster.Up(t.Context(), options)
	require.ErrorContains(t, err, listener.Addr().String()+" of gateway-0 is in use")
	require.NoDirExists(t, cluster.Directory)
}

func TestUpReportsExitAndStopsOtherNodes(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "node")
	script := "#!/bin/sh\nif [ $1 = gateway ]; then echo 'scripted failure'; exit 1; fi\nwhile :; do sleep 1; done\n"
	require.NoError(t, os.WriteFile(executable, []byte(script), 0o700))
	cluster := &Cluster{Directory: t.TempDir(), Executable: executable}
	_, err := cluster.Up(t.Context(), newSmallOptions(t))
	require.ErrorContains(t, err, "gateway-0 exited")
	require.ErrorContains(t, err, "scripted failure")
	description, err := cluster.Describe()
	require.NoError(t, err)
	for _, node := range description.Nodes {
		require.False(t, node.IsRunning(), node.Name)
	}
}

func TestDownSparesProcessThatIsNotItsNode(t *testing.T) {
	other := exec.CommandContext(t.Context(), "cat")
	input, err := other.StdinPipe()
	require.NoError(t, err)
	output, err := other.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, other.Start())
	// An echo shows that exec has finished.
	_, err = input.Write([]byte{0})
	require.NoError(t, err)
	_, err = output.Read([]byte{0})
	require.NoError(t, err)
	state, err := readProcessState(other.Process.Pid)
	require.NoError(t, err)

	cluster := &Cluster{Directory: t.TempDir()}
	description := planCluster(cluster.Directory, newSmallOptions(t))
	description.Nodes[0].PID, description.Nodes[0].StartTicks = other.Process.Pid, state.startTicks-1
	description.Nodes[1].PID, description.Nodes[1].StartTicks = other.Process.Pid, state.startTicks
	require.NoError(t, description.save(cluster.Directory))
	require.NoError(t, cluster.Down(t.Context()))
	require.NoError(t, input.Close())
	require.NoError(t, other.Wait())
}
