package consensus_test

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

// These tests reproduce failures that were reported against other replicated stores.

func listFiles(t testing.TB, disk vfs.FS, directory, substring string) (paths []string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := disk.PathJoin(directory, name)
		info, err := disk.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // Pebble deletes obsolete files in the background.
		}
		require.NoError(t, err)
		if info.IsDir() {
			paths = append(paths, listFiles(t, disk, path, substring)...)
		} else if strings.Contains(path, substring) {
			paths = append(paths, path)
		}
	}
	return paths
}

func flipBit(t testing.TB, disk vfs.FS, path string, offset int64) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data := make([]byte, 1)
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	data[0] ^= 1
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func truncateFile(t testing.TB, disk vfs.FS, path string, size int) {
	file, err := disk.Open(path)
	require.NoError(t, err)
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	writeFile(t, disk, path, data)
}

func writeFile(t testing.TB, disk vfs.FS, path string, data []byte) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestPowerLossOnAllNodesLosesNoAcknowledgedEntry(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 5, useSmallLimits)
	c.entryBytes = 200
	simulator.TaskDelay = func(nodeID uint32, _ string) time.Duration { return time.Duration(nodeID) * time.Millisecond }
	for round := range 12 {
		c.commit(testGroup, 20)
		for range 10 {
			c.propose(c.waitForLeader(testGroup), testGroup)
			simulator.RunFor(time.Duration(round) * 300 * time.Microsecond)
		}
		for _, nodeID := range c.listRunning() {
			c.crash(nodeID)
		}
		for _, nodeID := range listNodeIDs(5) {
			c.start(nodeID)
		}
		c.requireConvergence(testGroup, listNodeIDs(5)...)
	}
}

// Node 3 holds an entry that nodes 4 and 5 lack. Whatever happens to its disk, it must not elect them.
func TestDamagedReplicaDoesNotVoteUntilRebuilt(t *testing.T) {
	t.Parallel()
	getLast := func(t *testing.T, disk vfs.FS, substring string) string {
		paths := listFiles(t, disk, testDirectory, substring)
		return paths[len(paths)-1]
	}
	faults := map[string]struct {
		inject     func(t *testing.T, disk vfs.FS)
		isSetAside bool
	}{
		"log_header_bit":  {func(t *testing.T, disk vfs.FS) { flipBit(t, disk, getLast(t, disk, "/log/"), 30) }, true},
		"log_frame_bit":   {func(t *testing.T, disk vfs.FS) { flipBit(t, disk, getLast(t, disk, "/log/"), 74) }, true},
		"log_truncated":   {func(t *testing.T, disk vfs.FS) { truncateFile(t, disk, getLast(t, disk, "/log/"), 100) }, false},
		"log_missing":     {func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.RemoveAll(testDirectory+"/log")) }, true},
		"table_bit":       {func(t *testing.T, disk vfs.FS) { flipBit(t, disk, getLast(t, disk, ".sst"), 10) }, true},
		"table_truncated": {func(t *testing.T, disk vfs.FS) { truncateFile(t, disk, getLast(t, disk, ".sst"), 50) }, true},
		"table_missing":   {func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.Remove(getLast(t, disk, ".sst"))) }, true},
		"manifest_bit":    {func(t *testing.T, disk vfs.FS) { flipBit(t, disk, getLast(t, disk, "/MANIFEST-"), 12) }, true},
		"store_missing":   {func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.RemoveAll(testDirectory+"/state")) }, false},
		"marker_bit":      {func(t *testing.T, disk vfs.FS) { flipBit(t, disk, testDirectory+"/consensus.json", 38) }, false},
		"empty_directory": {func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.RemoveAll(testDirectory)) }, false},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			s := newSchedule(t, 5, lagNone)
			s.replicate(2, 3, 1)
			s.crash(3)
			fault.inject(t, s.nodes[3].disk)
			s.start(3)
			if fault.isSetAside {
				_, err := s.nodes[3].disk.Stat(testDirectory + "/damaged")
				require.NoError(t, err)
			}
			s.deliverAll(matchRejoin(3, 1, 4, 5))
			s.tryToLead(4, 3, 5)
			require.False(t, s.isLeader(4))
			s.requireProgress()
		})
	}
}

func TestCorruptionAtRunTimeRebuildsTheReplica(t *testing.T) {
	t.Parallel()
	c, _ := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		useSmallLimits(options)
		options.BlockCacheBytes = 1
	})
	c.entryBytes = 500
	c.commit(testGroup, 100)
	leader := c.waitForLeader(testGroup)
	node := c.nodes[leader]
	require.NoError(t, node.machines[testGroup].store.DB.Compact(t.Context(), []byte{0}, []byte{2}, false))
	tables, err := node.machines[testGroup].store.DB.SSTables()
	require.NoError(t, err)
	flipBit(t, node.disk, listFiles(t, node.disk, testDirectory, fmt.Sprintf("%s.sst", tables[6][0].FileNum))[0], 10)
	_, _, err = node.machines[testGroup].scanStore()
	require.Error(t, err)
	c.waitUntil("the replica has restarted empty", func() bool { return !c.getReplica(leader).Status().IsCaughtUp })
	c.requireConvergence(testGroup, 1, 2, 3)
	state, _, err := node.machines[testGroup].scanStore()
	require.NoError(t, err)
	require.Equal(t, c.getState(leader), state)
	require.NotEmpty(t, listFiles(t, node.disk, testDirectory+"/damaged", ".sst"))
}

// The applied index and the effects of an entry must become durable together.
func TestRepeatedCrashesSkipNoEntry(t *testing.T) {
	t.Parallel()
	c, _ := newSimulatedCluster(t, 3, func(options *consensus.Options) { options.LogFileBytes = 2 << 10 })
	c.entryBytes = 300
	for round := range uint32(15) {
		c.commit(testGroup, 7+int(round))
		c.restart(round%3 + 1)
	}
	c.requireConvergence(testGroup, 1, 2, 3)
	for _, nodeID := range c.listRunning() {
		state, _, err := c.nodes[nodeID].machines[testGroup].scanStore()
		require.NoError(t, err)
		require.Equal(t, c.getState(1), state)
	}
}

func TestDelayedHeartbeatResponsesDoNotConfirmADeposedLeader(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.read(2, testGroup)
	s.deliverRound(matchHeartbeats(1, 2, 3))
	delayed := s.take(matchAny)
	s.tryToLead(1, 3)
	require.Greater(t, s.getState(1).count, s.getState(2).count)
	s.network = nil
	late := s.read(2, testGroup)
	s.tick(2)
	s.tick(2) // The first read has been retried by now.
	s.network = delayed
	s.deliverRound(matchAny)
	require.False(t, late.hasSucceeded())
	s.requireProgress()
}

func TestNewLeaderReadsOnlyAfterItsFirstCommit(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.replicate(2, 1)
	s.crash(2)
	s.runElection(1, 3)
	require.True(t, s.isLeader(1))
	read := s.read(1, testGroup)
	s.tick(1)
	s.deliverAll(matchHeartbeats(1, 3))
	require.False(t, read.isDone.Load())
	require.False(t, s.getReplica(1).Status().IsServingLeader)
	require.NoError(t, s.waitFor(read))
}

func TestSingleVoterReadsOnlyAfterItsFirstCommit(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 1, nil)
	c.commit(testGroup, 3)
	simulator.TaskDelay = func(uint32, string) time.Duration { return 20 * time.Millisecond }
	c.restart(1)
	require.NoError(t, c.waitFor(c.read(1, testGroup)))
}

func TestRestoredMemberCannotHideACommittedEntry(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		s := newSchedule(t, 3, lagNone)
		backup := s.copyDisk(1)
		if isEmpty {
			backup = nil
		}
		s.replicate(2, 1)
		s.crash(2)
		s.replaceDisk(1, backup)
		require.False(t, s.RunUntil(10*time.Second, func() bool { return s.findLeader(testGroup) != 0 }))
		require.ErrorIs(t, s.waitFor(s.read(3, testGroup)), consensus.ErrUnavailable)
		s.start(2)
		s.requireProgress()
	}
}
