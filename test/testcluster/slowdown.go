package testcluster

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane/certkv/internal/platform/pace"
)

// ThrottleNode stops the named node for the start of every period, as a CPU quota does, until undo is called.
func (c *Cluster) ThrottleNode(name string, stopped, period time.Duration) (undo func()) {
	c.reportEvent("throttle", []string{name})
	ctx, cancel := context.WithCancel(c.t.Context())
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for pace.Sleep(ctx, period-stopped) {
			assert.NoError(c.t, c.launcher.SignalNodes(syscall.SIGSTOP, name))
			time.Sleep(stopped)
			assert.NoError(c.t, c.launcher.SignalNodes(syscall.SIGCONT, name))
		}
	})
	undo = func() {
		cancel()
		throttle.Wait()
	}
	c.t.Cleanup(undo)
	return undo
}

// DropPackets drops percent of the packets between the named node and the others, until HealNetwork.
func (c *Cluster) DropPackets(name string, percent int) {
	c.RequirePartitions()
	c.reportEvent(fmt.Sprintf("drop %d%% of the packets of", percent), []string{name})
	node, others := []string{name}, Subtract(c.ListNodes(), name)
	script := fmt.Sprintf("add table %[1]s; add chain %[1]s input { type filter hook input priority 0; }", firewallTable)
	for _, match := range []string{c.formatAddressMatch(node, others), c.formatAddressMatch(others, node)} {
		script += fmt.Sprintf("; add rule %s input %s numgen random mod 100 < %d drop", firewallTable, match, percent)
	}
	runCommand(c.t, "nft", script)
}
