package testcluster

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	maxDelayedChunks = 1024
	// delayTable is separate from firewallTable, which HealNetwork deletes.
	delayTable = "ip certkv_delay"
)

// DelayNodes restarts the nodes behind proxies that add roundTrip to every connection to them. Kernels
// without netem have no other way to delay loopback traffic. Partitions do not apply to these connections.
func (c *Cluster) DelayNodes(roundTrip time.Duration, names ...string) {
	requireIsolatedTools(c.t, "nft")
	for _, name := range names {
		node := c.GetNode(name)
		require.NoError(c.t, c.launcher.SetArguments(name, append(node.Arguments, "--advertise", c.StartDelayProxy(roundTrip, name))...))
		c.StopNodes(name)
		c.rejectDirectConnections(name)
		c.WaitUntilSuspected(name)
		c.StartNodes(name)
		c.WaitUntilHealthy()
	}
}

// StartDelayProxy returns an address that leads to the named node, with roundTrip added.
func (c *Cluster) StartDelayProxy(roundTrip time.Duration, name string) string {
	node := c.GetNode(name)
	listener, err := net.Listen("tcp", net.JoinHostPort(node.GetHost(), "0"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	go serveDelayProxy(listener, node.Address, roundTrip/2)
	return listener.Addr().String()
}

// rejectDirectConnections closes the named node's listen address to all nodes. They would otherwise bypass
// the proxy, because they keep using a seed or a leader's previous address for as long as it answers.
func (c *Cluster) rejectDirectConnections(name string) {
	_, port, _ := net.SplitHostPort(c.GetNode(name).Address)
	runCommand(c.t, "nft", fmt.Sprintf(
		"add table %[1]s; add chain %[1]s input { type filter hook input priority 0; }; add rule %[1]s input %[2]s tcp dport %[3]s reject with tcp reset",
		delayTable, c.formatAddressMatch(c.ListNodes(), []string{name}), port))
}

func serveDelayProxy(listener net.Listener, address string, delay time.Duration) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", address)
		if err != nil {
			_ = client.Close()
			continue
		}
		go copyWithDelay(server, client, delay)
		go copyWithDelay(client, server, delay)
	}
}

// copyWithDelay closes destination after the last byte of source.
func copyWithDelay(destination io.WriteCloser, source io.Reader, delay time.Duration) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, maxDelayedChunks)
	defer close(chunks)
	go func() {
		defer destination.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueAt))
			_, _ = destination.Write(next.data) // After a failure, the copy in the other direction closes source.
		}
	}()
	buffer := make([]byte, 64<<10)
	for {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
	}
}
