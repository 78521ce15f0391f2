package consensus_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

// fixTerms makes all candidates of a block select the same term.
func (s *schedule) fixTerms() {
	s.hasFixedTerms = true
	for _, nodeID := range s.listRunning() {
		s.getReplica(nodeID).FixTermOffset()
	}
}

func (s *schedule) copyDisks() (disks []*vfs.MemFS) {
	for _, nodeID := range s.listRunning() {
		disks = append(disks, s.copyDisk(nodeID))
	}
	return disks
}

// restartOnDisks starts node index+1 on disks[index], with a new checker.
func (s *schedule) restartOnDisks(disks []*vfs.MemFS) {
	for _, nodeID := range s.listRunning() {
		s.crash(nodeID)
	}
	s.network = nil
	s.t.Cleanup(func() { clear(s.histories) })
	for index, disk := range disks {
		s.histories[testGroup] = newHistory() // The checker knows only one history.
		s.replaceDisk(uint32(index+1), disk)
	}
}

// commitOnDisks has node 1 commit entryCount entries, by a schedule that is the same in each call.
func (s *schedule) commitOnDisks(disks []*vfs.MemFS, entryCount int) {
	s.restartOnDisks(disks)
	s.deliverAll(matchAny)
	s.campaign(1)
	s.deliverAll(matchAny)
	s.commit(testGroup, entryCount)
}

func TestTwoStartsOnOneBackupConflict(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	firstBackup, secondBackup := s.copyDisks(), s.copyDisks()
	s.commitOnDisks(firstBackup, 3)
	shortHistory := s.copyDisk(1)
	s.commitOnDisks(secondBackup, 10)
	disks := s.copyDisks()
	disks[0] = shortHistory
	s.restartOnDisks(disks)
	s.requireHalt()
}

func TestSingleVoterUsesNewTermsOnABackup(t *testing.T) {
	t.Parallel()
	s := &schedule{hosts: map[uint32]*consensus.Host{}}
	s.cluster = newCluster(t, s, 1, 1, nil)
	s.commit(testGroup, 1)
	terms := map[uint64]bool{}
	for _, backup := range [][]*vfs.MemFS{s.copyDisks(), s.copyDisks(), s.copyDisks()} {
		s.commitOnDisks(backup, 1)
		terms[s.getTerm(1)] = true
	}
	require.Greater(t, len(terms), 1)
}
