package main

import (
	"slices"
	"testing"
)

// newStoppedCluster returns a cluster whose node 1 has stopped cleanly, with the holders of its token and the other voters.
func newStoppedCluster(voterCount int, usesTokens bool, removed ...string) (c *Cluster, holders, others []uint64) {
	c = newClusterWithLeader(Options{protocol: protocolTermFence, voterCount: voterCount, termBlockSize: 16, removed: removed})
	holders, others = []uint64{2}, []uint64{3}
	if voterCount == 5 {
		holders, others = []uint64{2, 3}, []uint64{4, 5}
	}
	if usesTokens {
		c.nodes[1].stopCleanly(holders)
	}
	c.nodes[1].stopProcess()
	c.deliverAll(matchTokens)
	return c, holders, others
}

// runAmong lets only ids communicate, until they have committed an entry or 20 election timeouts have elapsed.
func (c *Cluster) runAmong(ids ...uint64) (hasCommitted bool) {
	initialIndex := c.getCommitIndex()
	for range 20 * electionTicks {
		c.tickNodes(ids...)
		c.deliverAll(matchNodes(ids...))
		c.network = nil
		for _, id := range ids {
			c.proposeEntry(id)
		}
		if c.getCommitIndex() > initialIndex+2 {
			return true
		}
	}
	return false
}

func TestTokensEndTheWaitForAbsentVoters(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, usesTokens := range []bool{false, true} {
			c, holders, _ := newStoppedCluster(voterCount, usesTokens)
			c.nodes[1].startProcess()
			if hasCommitted := c.runAmong(append(holders, 1)...); hasCommitted != usesTokens {
				t.Errorf("voters=%d tokens=%t: has_committed=%t", voterCount, usesTokens, hasCommitted)
			}
		}
	}
}

// Node 2, a holder, is replaced while it is cut off. The others commit with its successor. After that fault has ended,
// node 1 rolls back to its stopped disk, and reaches only the holders.
func TestTokensLoseEntriesWithASupersededHolder(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, usesTokens := range []bool{false, true} {
			c, holders, others := newStoppedCluster(voterCount, usesTokens, "term_lemma") // Only visible violations count.
			backup := c.nodes[1].copyDisk()
			c.nodes[1].startProcess()
			c.network = nil
			c.startDuplicate(2, c.nodes[2].copyDisk())
			successor := c.nodes[2]
			c.deliverRound(matchNodes(slices.Concat(others, []uint64{1, 2})...))
			if !c.runAmong(slices.Concat(others, []uint64{1, 2})...) || !c.replaceDisk(1, backup) {
				t.Fatalf("voters=%d: the successor of node 2 has not caught up", voterCount)
			}
			c.nodes[2], c.superseded, c.network = c.superseded, nil, nil
			successor.stopProcess()
			violation := captureViolation(func() { c.runAmong(append(holders, 1)...) })
			t.Logf("voters=%d tokens=%t: violation=%v", voterCount, usesTokens, violation)
			if (violation != nil) != usesTokens {
				t.Errorf("voters=%d: expected a violation exactly with tokens", voterCount)
			}
		}
	}
}
