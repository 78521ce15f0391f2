package main

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/discovery"
	"github.com/corvane/certkv/internal/cli/localcluster"
)

func TestLocalClusterLifecycle(t *testing.T) {
	sh := newShell(t)
	cluster, arguments := sh.prepareCluster(lifecycleTestPort)
	foreground := sh.newCommand(arguments...)
	foreground.Stderr = t.Output()
	output, err := foreground.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, foreground.Start())
	summary, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, summary, "is ready")
	information, err := os.Stat(filepath.Join(cluster.Directory, localcluster.DescriptionFileName))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), information.Mode().Perm())
	sh.run("put", "k", "v")

	require.NoError(t, cluster.KillNodes(t.Context(), "storage-1", "control-1", "gateway-0"))
	require.Equal(t, "v", sh.run("get", "k"))
	before, err := describeCluster(t, cluster).FindNode("storage-1")
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(before.DataDirectory))
	sh.run("cluster", "start-node", "storage-1", "control-1")
	waitUntil(t, "the emptied node has its copy again", func() bool { return len(runJSON[admin.Location](sh, "locate", "k").Copies) == 3 })

	nodes := describeCluster(t, cluster).Nodes
	require.NoError(t, cluster.SignalNodes(syscall.SIGSTOP, "storage-2"))
	require.NoError(t, foreground.Process.Signal(os.Interrupt))
	require.NoError(t, foreground.Wait())
	for _, node := range nodes {
		require.False(t, node.IsRunning(), node.Name)
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.Equal(t, node.Name != "gateway-0", strings.Contains(string(log), `"msg":"stopped"`), "graceful exit of %s", node.Name)
	}
	sh.requireFailure(1, "is down", "get", "k")

	sh.run("cluster", "up", "--detach")
	require.Equal(t, "v", sh.run("get", "k"))
	sh.run("cluster", "down")
}

func TestDeploymentWithoutLauncher(t *testing.T) {
	sh := newShell(t)
	reservePorts(t, deploymentTestPort)
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", deploymentTestPort+offset) }
	sh.run("init", "--dir", "secrets", "--storage-nodes", "3", "c1,a,"+formatAddress(1), "c2,b,"+formatAddress(2), "c3,c,"+formatAddress(3))
	sh.run("credentials", "issue", "--dir", "secrets", "--role", "storage", "s1,a", "s2,b", "s3,c")
	sh.run("credentials", "issue", "--dir", "secrets", "--role", "gateway", "g1,a")
	sh.run("credentials", "renew", "--dir", "secrets", "s1", "c1")
	sh.requireFailure(1, "role storage", "gateway", "--credentials", "secrets/credentials/s1.json", "--listen", formatAddress(0))

	for index := 1; index <= 3; index++ {
		controlFlags := fmt.Sprintf("--credentials secrets/credentials/c%d.json --data-dir c%[1]d", index)
		initialization := strings.Fields("control init --genesis secrets/genesis.json " + controlFlags)
		sh.run(initialization...)
		sh.requireFailure(1, "empty", initialization...)
		startNode(sh, "control "+controlFlags+" --listen "+formatAddress(index))
		startNode(sh, fmt.Sprintf("storage --credentials secrets/credentials/s%d.json --data-dir s%[1]d --listen %s", index, formatAddress(10+index)))
	}
	startNode(sh, "gateway --credentials secrets/credentials/g1.json --listen "+formatAddress(0))

	sh = sh.withVariable(discovery.EndpointsVariable, "http://"+formatAddress(0))
	sh.requireFailure(1, "no token: set CERTKV_ADMIN_TOKEN", "status")
	waitUntil(t, "the first placement is reconciled", func() bool {
		output, _, _ := sh.execute("", "status", "--token-file", "secrets/admin-token")
		return strings.Contains(output, "256 (0 degraded")
	})
	sh = sh.withVariable(discovery.TokenVariable, runJSON[admin.CreateTenantResponse](sh, "tenant", "create", "shop", "--token-file", "secrets/admin-token").Token)
	sh.run("put", "k", "v")
	require.Equal(t, "v", sh.run("get", "k"))
}

// startNode runs a node until the end of the test, and requires that SIGTERM then ends it with exit status 0.
func startNode(sh shell, commandLine string) {
	var log strings.Builder
	command := sh.newCommand(strings.Fields(commandLine)...)
	command.Stderr = &log
	require.NoError(sh.t, command.Start())
	sh.t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		if err := command.Wait(); err != nil {
			sh.t.Errorf("certkv %s: %v\n%s", commandLine, err, log.String())
		}
	})
}
