package consensus_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

// systemEnvironment runs hosts on goroutines in real time.
type systemEnvironment struct{ *consensustest.Network }

func (systemEnvironment) Runtime(uint32) consensus.Runtime { return consensus.SystemRuntime{} }

func (systemEnvironment) RunUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func newConcurrentCluster(t *testing.T, voterCount, groupCount int) *cluster {
	network := consensustest.NewNetwork()
	t.Cleanup(network.Close)
	return newCluster(t, systemEnvironment{network}, voterCount, groupCount, useSmallLimits)
}

// startLoad proposes, reads and scans on every replica of the node until the result is called.
func (c *cluster) startLoad(nodeID uint32) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	node := *c.nodes[nodeID]
	for groupID, history := range c.histories {
		replica, machine := node.host.Replica(groupID), node.machines[groupID]
		repeat := func(request func() error) {
			workers.Go(func() {
				for ctx.Err() == nil {
					if request() != nil {
						time.Sleep(5 * time.Millisecond)
					}
				}
			})
		}
		repeat(func() error {
			data := c.makeEntry()
			_, err := replica.ProposeAndWait(ctx, data)
			if errors.Is(err, consensus.ErrNotAppended) {
				history.recordRefusal(data)
			}
			return err
		})
		repeat(func() error {
			minimumCount := history.getCount()
			if err := replica.WaitForReadBarrier(ctx); err != nil {
				return err
			}
			state, ok, err := machine.scanStore()
			if err != nil {
				c.t.Errorf("scan of node=%d: %v", nodeID, err)
			} else if ok {
				history.recordRead(minimumCount, state)
				history.recordState(state)
			}
			time.Sleep(5 * time.Millisecond)
			return nil
		})
	}
	return func() {
		cancel()
		workers.Wait()
	}
}

func TestConcurrentLoadSurvivesRestartsAndEmptyDisks(t *testing.T) {
	t.Parallel()
	c := newConcurrentCluster(t, 5, 3)
	stops := map[uint32]func(){}
	defer func() {
		for _, stop := range stops {
			stop()
		}
	}()
	for _, nodeID := range c.listRunning() {
		stops[nodeID] = c.startLoad(nodeID)
	}
	for round := range 4 {
		c.commit(testGroup, 30)
		crashedID := c.waitForLeader(testGroup)
		c.crash(crashedID)
		stops[crashedID]()
		c.commit(testGroup, 30)
		if round%2 == 0 {
			c.start(crashedID)
		} else {
			c.replaceDisk(crashedID, nil)
		}
		stops[crashedID] = c.startLoad(crashedID)
		for groupID := range c.histories {
			c.requireConvergence(groupID, crashedID)
		}
	}
}

func TestCloseHandsOverLeadership(t *testing.T) {
	t.Parallel()
	c := newConcurrentCluster(t, 3, 1)
	c.requireConvergence(testGroup, 1, 2, 3)
	leader := c.waitForLeader(testGroup)
	replica, host := c.getReplica(leader), c.nodes[leader].host
	term, peerTerm := replica.Status().Term, uint64(0)
	c.nodes[leader].machines[testGroup].onClose = func() {
		for _, peer := range c.listOthers(leader) {
			peerTerm = max(peerTerm, c.getReplica(peer).Status().Term)
		}
	}
	require.NoError(t, host.Close(t.Context()))
	require.Greater(t, peerTerm, term, "no election had taken place when the replica stopped")
	c.nodes[leader].host = nil
	_, err := replica.ProposeAndWait(t.Context(), []byte("late"))
	require.ErrorIs(t, err, consensus.ErrStopped)
	require.ErrorIs(t, replica.WaitForReadBarrier(t.Context()), consensus.ErrStopped)
	c.start(leader)
	c.requireConvergence(testGroup, 1, 2, 3)
}
