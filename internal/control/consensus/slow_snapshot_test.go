package consensus_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

// slowBulkLink delivers bulk frames in order, and takes frameDuration for each.
type slowBulkLink struct {
	consensus.Transport
	simulator     *consensustest.Simulator
	nodeID        uint32
	frameDuration time.Duration
	idleAt        time.Time
}

func (l *slowBulkLink) SendBulk(to uint32, frame []byte) {
	frame = bytes.Clone(frame)
	delay := max(l.idleAt.Sub(l.simulator.Now()), 0) + l.frameDuration
	l.idleAt = l.simulator.Now().Add(delay)
	l.simulator.After(l.nodeID, delay, func() { l.Transport.SendBulk(to, frame) })
}

func TestSnapshotFinishesOverASlowLink(t *testing.T) {
	t.Parallel()
	simulator := consensustest.NewSimulator()
	c := newCluster(t, simulator, 3, 1, func(options *consensus.Options) {
		useSmallLimits(options)
		options.Transport = &slowBulkLink{Transport: options.Transport, simulator: simulator, nodeID: options.NodeID, frameDuration: 3 * time.Second}
	})
	c.commit(testGroup, 500)
	leader := c.waitForLeader(testGroup)
	follower := c.listOthers(leader)[0]
	c.replaceDisk(follower, nil)
	startedAt := simulator.Now()
	require.True(t, simulator.RunUntil(10*time.Minute, func() bool { return c.getState(follower) == c.getState(leader) }))
	require.Greater(t, simulator.Now().Sub(startedAt), 15*time.Second, "expected a snapshot of several chunks")
}
