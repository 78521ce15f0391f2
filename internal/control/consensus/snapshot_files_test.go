package consensus_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const (
	transferEntryBytes = 16 << 10
	transferEntryCount = 120
	transferStoreBytes = transferEntryCount * transferEntryBytes
)

// transferCluster has 5 voters, whose tables differ. A snapshot takes 2.4 s.
type transferCluster struct {
	*cluster
	simulator        *consensustest.Simulator
	leader, receiver uint32
	sentBytes        map[protocol.ChunkKind]int
	onChunk          func(chunk *protocol.Chunk)
	isLastChunkLost  bool
	scanStepDelay    time.Duration
}

type observedLink struct {
	consensus.Transport
	cluster *transferCluster
}

func (l observedLink) SendBulk(to uint32, frame []byte) {
	envelopes, _, err := protocol.DecodeFrame(nil, frame)
	require.NoError(l.cluster.t, err)
	frame = bytes.Clone(frame[:protocol.FrameHeaderBytes])
	for _, e := range envelopes {
		if e.Chunk.IsLast && l.cluster.isLastChunkLost {
			return
		}
		l.cluster.sentBytes[e.Chunk.Kind] += len(e.Chunk.Data)
		l.cluster.onChunk(e.Chunk)
		frame = protocol.AppendEnvelope(frame, &e)
	}
	l.Transport.SendBulk(to, frame)
}

func newTransferCluster(t *testing.T) *transferCluster {
	c := &transferCluster{sentBytes: map[protocol.ChunkKind]int{}, onChunk: func(*protocol.Chunk) {}}
	c.cluster, c.simulator = newSimulatedCluster(t, 5, func(options *consensus.Options) {
		options.SnapshotChunkBytes, options.ScanWorkerCount = 4<<10, int(options.NodeID)
		options.Transport = observedLink{options.Transport, c}
	})
	c.leader = c.waitForLeader(testGroup)
	c.receiver = c.listOthers(c.leader)[0]
	for index := range uint32(transferEntryCount) {
		data := make([]byte, transferEntryBytes) // incompressible
		_, _ = rand.Read(data[1:])
		data[0] = 1
		result := &outcome{}
		c.getReplica(c.leader).Propose(data, func(_ any, err error) { result.finish(err) })
		require.NoError(t, c.waitFor(result))
		if nodeID := index % (transferEntryCount / 6); c.nodes[nodeID] != nil {
			c.requireConvergence(testGroup, nodeID)
			require.NoError(t, c.getDatabase(nodeID).Flush())
		}
	}
	c.requireConvergence(testGroup, c.listRunning()...)
	c.simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		switch {
		case name == "scrub":
			return c.scanStepDelay
		case name == "snapshot" && nodeID == c.receiver:
			return 5 * time.Millisecond
		}
		return 0
	}
	return c
}

func (c *transferCluster) countSentBytes() int {
	return c.sentBytes[protocol.ChunkOfFiles] + c.sentBytes[protocol.ChunkOfPrefetch]
}

func (c *transferCluster) waitForSentFraction(fraction float64) {
	c.waitUntil("a part of the snapshot is sent", func() bool { return float64(c.countSentBytes()) > fraction*transferStoreBytes })
}

func (c *transferCluster) requireInstalledSnapshot() {
	c.requireConvergence(testGroup, c.receiver)
	c.simulator.RunFor(6 * time.Second) // A deposed sender keeps its checkpoint for 5 s.
	for _, nodeID := range c.listRunning() {
		require.Empty(c.t, listFiles(c.t, c.nodes[nodeID].disk, testDirectory, "/staging/"))
		require.Empty(c.t, listFiles(c.t, c.nodes[nodeID].disk, testDirectory, ".checkpoint/"))
	}
	c.scanStepDelay = 0
	c.restart(c.receiver)
	c.requireConvergence(testGroup, c.receiver)
	c.runScrub()
	require.NoError(c.t, c.getReplica(c.receiver).CheckIndependence())
	require.Empty(c.t, c.listReplacedNodes())
}

func TestInterruptedSnapshotResumes(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(c *transferCluster){
		"receiver restarts": func(c *transferCluster) { c.restart(c.receiver) },
		"sender restarts": func(c *transferCluster) {
			c.crash(c.leader)
			c.waitForLeader(testGroup)
			c.start(c.leader)
		},
		"another voter leads": func(c *transferCluster) {
			c.simulator.Pause(c.leader, 2*time.Second)
			c.waitUntil("another voter leads", func() bool {
				leader := c.getReplica(c.receiver).Status().LeaderNode
				return leader != 0 && leader != c.leader
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTransferCluster(t)
			c.replaceDisk(c.receiver, nil)
			c.isLastChunkLost = true
			c.simulator.RunFor(5 * time.Second)
			require.Greater(t, c.countSentBytes(), transferStoreBytes)
			c.isLastChunkLost = false
			clear(c.sentBytes)
			interrupt(c)
			c.requireInstalledSnapshot()
			require.Less(t, c.countSentBytes(), transferStoreBytes*3/4)
		})
	}
}

func TestSnapshotStartsAgainIfItsSenderIsLost(t *testing.T) {
	t.Parallel()
	c := newTransferCluster(t)
	c.replaceDisk(c.receiver, nil)
	c.waitForSentFraction(0.8)
	c.crash(c.leader)
	c.requireInstalledSnapshot()
}

func TestFilesArriveDuringTheScrubAndAreInstalledAfterIt(t *testing.T) {
	t.Parallel()
	c := newTransferCluster(t)
	c.scanStepDelay = 2 * time.Second
	c.replaceDisk(c.receiver, nil)
	c.waitForSentFraction(1)
	c.simulator.RunFor(time.Second)
	require.Zero(t, c.getState(c.receiver).count)
	require.ErrorContains(t, c.getReplica(c.leader).TransferLeadership(c.listOthers(c.leader)[1]), "sending a snapshot")
	c.commit(testGroup, 10)
	c.scanStepDelay = 0
	c.requireInstalledSnapshot()
	require.Less(t, c.sentBytes[protocol.ChunkOfFiles], transferStoreBytes/10)
}

func TestFileThatChangesInTransitIsSentAgain(t *testing.T) {
	t.Parallel()
	c := newTransferCluster(t)
	c.onChunk = func(chunk *protocol.Chunk) {
		if chunk.Sequence == 100 {
			chunk.Data[0] ^= 1
			c.onChunk = func(*protocol.Chunk) {}
		}
	}
	c.replaceDisk(c.receiver, nil)
	c.requireInstalledSnapshot()
}

func TestSnapshotHasRecordsBelowFeatureLevel3(t *testing.T) {
	t.Parallel()
	observer := &transferCluster{sentBytes: map[protocol.ChunkKind]int{}, onChunk: func(*protocol.Chunk) {}}
	c, _ := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		useSmallLimits(options)
		options.Transport = observedLink{options.Transport, observer}
	})
	observer.cluster = c
	c.restartAtLevel(release.FeatureLevel2)
	c.commit(testGroup, 200)
	c.replaceDisk(1, nil)
	c.requireConvergence(testGroup, 1)
	require.Positive(t, observer.sentBytes[protocol.ChunkOfRecords])
	require.Zero(t, observer.countSentBytes())
}
