package localcluster

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
)

// listStoppedNodes waits for the nodes that were killed, whose threads can hold their ports and locks a little longer.
func listStoppedNodes(ctx context.Context, nodes []Node) (stopped []*Node) {
	for index, node := range nodes {
		if node.IsRunning() && isKilled(node.PID) {
			waitForExit(ctx, []Node{node}, killTimeout)
		}
		if !node.IsRemoved && !node.IsRunning() {
			stopped = append(stopped, &nodes[index])
		}
	}
	return stopped
}

// isKilled relies on SIGKILL staying in the process's set of pending signals until it is gone.
func isKilled(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // An error leaves nothing to scan.
	_, maskText, _ := strings.Cut(string(status), "\nShdPnd:")
	var pendingMask uint64
	_, err := fmt.Sscanf(maskText, "%x", &pendingMask)
	return err == nil && pendingMask&(1<<(syscall.SIGKILL-1)) != 0
}
