// Package testcluster starts clusters of real processes for tests, and injects faults into them.
package testcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/localcluster"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/test/history"
)

// The roles of nodes.
const (
	Control = credentials.RoleControl
	Storage = credentials.RoleStorage
	Gateway = credentials.RoleGateway
	Edge    = localcluster.RoleEdge
)

// Options describe a new cluster.
type Options = localcluster.Options

// Cluster is a running cluster. Its methods fail the test on an error, so only the test's goroutine may call them.
type Cluster struct {
	// Admin reaches every gateway.
	Admin history.Admin
	// Token belongs to the tenant named default.
	Token string
	// OutputDirectory holds the cluster's files. It is kept, without the nodes' data, if the test fails.
	OutputDirectory string
	// OnEvent is told of each fault just before it is injected.
	OnEvent func(description string)

	t            testing.TB
	launcher     *localcluster.Cluster
	stoppedNodes map[string]bool
	// loopImages maps a node's name to the image of its file system.
	loopImages  map[string]string
	mountPoints []string
}

// Start starts a cluster with 3 gateways, 3 index groups and otherwise default options, as changed by edits.
func Start(t testing.TB, edits ...func(*Options)) *Cluster {
	options := localcluster.DefaultOptions()
	options.GatewayCount, options.IndexGroupCount, options.Port = 3, 3, ReservePorts(t)
	for _, edit := range edits {
		edit(&options)
	}
	executable := getBinary(t)
	directory, err := os.MkdirTemp("", "certkv-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	require.NoError(t, err)
	c := &Cluster{
		OutputDirectory: directory, OnEvent: func(string) {}, t: t, stoppedNodes: map[string]bool{}, loopImages: map[string]string{},
		launcher: &localcluster.Cluster{Directory: filepath.Join(directory, "cluster"), Executable: executable},
	}
	t.Cleanup(c.removeCluster)
	description, err := c.launcher.Up(t.Context(), options)
	require.NoError(t, err)
	c.Admin = history.Admin{HTTPClient: history.NewHTTPClient(), Endpoints: description.Gateways, Token: description.AdminToken}
	c.Token = description.Token
	return c
}

// ReservePorts returns the first port of a block that no other test uses. A listener on the block's
// last port is the lock. Nodes use only ports at the offsets 0 to 19 and 100, and edge processes those from 110.
func ReservePorts(t testing.TB) int {
	const firstPort, blockSize, blockCount = 23000, 200, 35
	for _, blockIndex := range rand.Perm(blockCount) {
		port := firstPort + blockIndex*blockSize
		if lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port+blockSize-1)); err == nil {
			t.Cleanup(func() { _ = lock.Close() })
			return port
		}
	}
	t.Fatalf("all %d blocks of ports from %d are in use", blockCount, firstPort)
	return 0
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){0,25}`)

// removeCluster fails the test if a node has crashed or exited by itself.
func (c *Cluster) removeCluster() {
	if description, err := c.launcher.Describe(); err == nil {
		for _, node := range description.ListProcesses() {
			log, _ := os.ReadFile(node.LogFile) // A node that never started has no log.
			if crash := crashPattern.Find(log); crash != nil {
				c.t.Errorf("%s crashed:\n%s", node.Name, crash)
			} else if !node.IsRunning() && !c.stoppedNodes[node.Name] && !c.t.Failed() {
				c.t.Errorf("%s exited by itself; its log ends with:\n%s", node.Name, log[max(0, len(log)-1500):])
			}
		}
		if err := c.launcher.KillNodes(context.Background(), append(c.ListNodes(), c.ListNodes(Edge)...)...); err != nil {
			c.t.Error(err)
		}
	}
	var err error
	for _, mountPoint := range c.mountPoints {
		err = errors.Join(err, syscall.Unmount(mountPoint, 0))
	}
	if c.t.Failed() {
		c.t.Logf("logs and history are in %s", c.OutputDirectory)
		err = errors.Join(err, os.RemoveAll(filepath.Join(c.launcher.Directory, "data")), os.RemoveAll(c.getScratchDirectory()))
	} else {
		err = errors.Join(err, os.RemoveAll(c.OutputDirectory))
	}
	require.NoError(c.t, err)
}

func (c *Cluster) getScratchDirectory() string { return filepath.Join(c.OutputDirectory, "scratch") }

func (c *Cluster) describeNodes() []localcluster.Node {
	description, err := c.launcher.Describe()
	require.NoError(c.t, err)
	return description.ListProcesses()
}

// GetDirectory returns the directory with the cluster's authority and credentials.
func (c *Cluster) GetDirectory() string { return c.launcher.Directory }

// GetNode returns the named node's current description.
func (c *Cluster) GetNode(name string) localcluster.Node {
	nodes := c.describeNodes()
	index := slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == name })
	require.GreaterOrEqual(c.t, index, 0, "no node is named %q", name)
	return nodes[index]
}

// ListNodes returns the names of the nodes that have one of roles, or of all nodes but the edge processes.
func (c *Cluster) ListNodes(roles ...credentials.Role) (names []string) {
	for _, node := range c.describeNodes() {
		if (len(roles) == 0 && node.Role != Edge || slices.Contains(roles, node.Role)) && !strings.HasSuffix(node.Name, duplicateSuffix) {
			names = append(names, node.Name)
		}
	}
	return names
}

// ListDomain returns the names of the nodes in the domain of the named node.
func (c *Cluster) ListDomain(name string) (names []string) {
	domain := c.GetNode(name).Domain
	for _, node := range c.describeNodes() {
		if node.Domain == domain {
			names = append(names, node.Name)
		}
	}
	return names
}

// Subtract returns the names that are not in excluded.
func Subtract(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

func (c *Cluster) reportEvent(action string, names []string) {
	c.OnEvent(action + " " + strings.Join(names, " "))
}

func (c *Cluster) markStopped(names []string, isStopped bool) {
	for _, name := range names {
		c.stoppedNodes[name] = isStopped
	}
}

// KillNodes sends SIGKILL and waits until the nodes have exited.
func (c *Cluster) KillNodes(names ...string) {
	c.reportEvent("kill", names)
	c.markStopped(names, true)
	require.NoError(c.t, c.launcher.KillNodes(c.t.Context(), names...))
}

// StopNodes sends SIGTERM and waits until the nodes have exited.
func (c *Cluster) StopNodes(names ...string) {
	c.reportEvent("stop", names)
	c.markStopped(names, true)
	require.NoError(c.t, c.launcher.StopNodes(c.t.Context(), names...))
}

// StartNodes starts stopped nodes from whatever their directories hold.
func (c *Cluster) StartNodes(names ...string) {
	c.reportEvent("start", names)
	require.NoError(c.t, c.launcher.StartNodes(c.t.Context(), names...))
	c.markStopped(names, false)
}

// PauseNodes sends SIGSTOP.
func (c *Cluster) PauseNodes(names ...string) {
	c.reportEvent("pause", names)
	require.NoError(c.t, c.launcher.SignalNodes(syscall.SIGSTOP, names...))
}

// ResumeNodes sends SIGCONT.
func (c *Cluster) ResumeNodes(names ...string) {
	c.reportEvent("resume", names)
	require.NoError(c.t, c.launcher.SignalNodes(syscall.SIGCONT, names...))
}

// AddNode starts a new, empty node and returns its name.
func (c *Cluster) AddNode(role credentials.Role, domain string) string {
	c.OnEvent(fmt.Sprintf("add a %s node in %s", role, domain))
	node, err := c.launcher.AddNode(c.t.Context(), role, domain)
	require.NoError(c.t, err)
	return node.Name
}
