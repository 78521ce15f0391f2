package consensus_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

func runWithEachLag(t *testing.T, voterCount int, run func(t *testing.T, s *schedule)) {
	for _, lag := range []lagMode{lagNone, lagWrites} {
		t.Run(fmt.Sprint("lag=", lag), func(t *testing.T) {
			s := newSchedule(t, voterCount, lag)
			run(t, s)
			s.requireProgress()
		})
	}
}

// Nodes 3 and 4 are in one domain, and one is replacing the other.
func TestJointConfigurationSurvivesLossOfBothMovingVoters(t *testing.T) {
	t.Parallel()
	runWithEachLag(t, 3, func(t *testing.T, s *schedule) {
		s.start(4)
		isJoint := func() bool { return len(s.getReplica(2).Status().Membership.Outgoing) > 0 }
		for round := 0; !isJoint(); round++ {
			require.Less(t, round, 1000, s.describe())
			_, _ = s.getReplica(2).ConvergeVoters(makeVoters(1, 2, 4))
			if len(s.deliverRound(matchAny)) == 0 {
				s.tick(2, 4)
			}
		}
		s.network = nil
		s.restart(1)
		s.replaceDisk(3, nil)
		s.replaceDisk(4, nil)
	})
}

func TestThreeIntactVotersOfFiveElectLeaderAfterRestart(t *testing.T) {
	t.Parallel()
	runWithEachLag(t, 5, func(_ *testing.T, s *schedule) {
		s.replicate(2, 3, 4)
		s.replaceDisk(3, nil)
		s.replaceDisk(4, nil)
		for _, nodeID := range []uint32{1, 2, 5} {
			s.restart(nodeID)
		}
	})
}

// Only node 2 keeps the entry that it committed with nodes 3 and 4. It confirms both, and its reports are lost.
func TestEmptyVotersDoNotCountEachOther(t *testing.T) {
	t.Parallel()
	runWithEachLag(t, 5, func(_ *testing.T, s *schedule) {
		s.replicate(2, 3, 4)
		s.replaceDisk(3, nil)
		s.replaceDisk(4, nil)
		for range 3 {
			s.tick(3, 4)
			s.deliverAll(func(e *protocol.Envelope) bool {
				return e.Poll != nil && e.Poll.MinimumTerm == 0 || e.Confirmation != nil || matchHeartbeats(1, 2, 5)(e)
			})
		}
		s.network = nil
		for range 3 {
			s.tick(3, 4)
			s.deliverAll(matchNodes(1, 3, 4, 5))
		}
		s.tryToLead(1, 3, 4, 5)
	})
}
