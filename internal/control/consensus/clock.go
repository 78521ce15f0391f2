package consensus

import (
	"encoding/binary"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const (
	sampleRefreshTicks  = 3
	sampleLifetimeTicks = 20
	// maxProbeRoundTrip bounds how far a sample lags behind its clock. Read barriers time out after as long.
	maxProbeRoundTrip = time.Second
	// probeFlag distinguishes the context of a probe from Raft's, which counts the reads of one term.
	probeFlag = 1 << 63
)

// clockSamples holds the newest wall-clock sample of each peer node.
//
// Every frame has a sample, but a frame may have waited in a socket for any time. So a sample is accepted
// only if its frame answers a recent probe: an additional Raft heartbeat whose context, which the
// follower echoes, is the leader's monotonic time.
type clockSamples struct {
	startedAt time.Time
	// probeBase is random, so that an answer to an earlier process matches no time of this one.
	probeBase uint64

	mutex   sync.Mutex
	samples *clocks.VoterSamples
}

func newClockSamples(options *Options) *clockSamples {
	local := options.readLocalClocks()
	samples := clocks.NewVoterSamples(options.NodeID, sampleLifetimeTicks*options.TickInterval, local)
	return &clockSamples{startedAt: local.Now, probeBase: probeFlag | drawRandomID()>>2, samples: samples}
}

func (o *Options) readLocalClocks() clocks.Local {
	return clocks.Local{Now: o.Runtime.Now(), UnixMs: o.WallClock().UnixMilli()}
}

// addClockProbe sends a probe with a leader's message e if the receiver's sample is due. The caller holds h.mutex.
func (h *Host) addClockProbe(e *protocol.Envelope) {
	if messageType := e.Raft.GetType(); messageType != pb.MsgHeartbeat && messageType != pb.MsgApp {
		return
	}
	c, local := h.clocks, h.options.readLocalClocks()
	c.mutex.Lock()
	isRecent := c.samples.IsNewerThan(GetReplicaNodeID(e.To), sampleRefreshTicks*h.options.TickInterval, local)
	c.mutex.Unlock()
	if isRecent {
		return
	}
	context := binary.LittleEndian.AppendUint64(nil, c.probeBase+uint64(local.Now.Sub(c.startedAt)))
	probe := &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: e.Raft.Term, Context: context}
	h.outbox.add(&protocol.Envelope{GroupID: e.GroupID, From: e.From, To: e.To, Raft: probe})
}

// consumeProbeAnswer reports whether e answers a probe, in which case Raft must not receive it.
// unixMillis is the sample of its frame.
func (c *clockSamples) consumeProbeAnswer(e *protocol.Envelope, unixMillis int64, now time.Time) bool {
	if e.Raft.GetType() != pb.MsgHeartbeatResp || len(e.Raft.Context) == 0 {
		return false
	}
	context := binary.LittleEndian.Uint64(e.Raft.Context)
	if context&probeFlag == 0 {
		return false
	}
	if roundTrip := now.Sub(c.startedAt) - time.Duration(context-c.probeBase); roundTrip >= 0 && roundTrip <= maxProbeRoundTrip {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.samples.RecordSample(GetReplicaNodeID(e.From), unixMillis, now, roundTrip)
	}
	return true
}

// ReadVoterClocks returns the wall clocks of the voters with fresh samples, in Unix milliseconds by node id.
func (r *Replica) ReadVoterClocks() map[uint32]int64 {
	h, voters, timesMs := r.host, r.Status().Membership.ListVoters(), map[uint32]int64{}
	h.clocks.mutex.Lock()
	defer h.clocks.mutex.Unlock()
	local := h.options.readLocalClocks()
	for _, id := range voters {
		if unixMillis, ok := h.clocks.samples.ReadClock(GetReplicaNodeID(id), local); ok {
			timesMs[GetReplicaNodeID(id)] = unixMillis
		}
	}
	return timesMs
}

func (h *Host) getMedianTime(voters []uint64, includesLag bool) (lowerMillis, upperMillis int64, ok bool) {
	nodeIDs := make([]uint32, 0, 7)
	for _, id := range voters {
		nodeIDs = append(nodeIDs, GetReplicaNodeID(id))
	}
	h.clocks.mutex.Lock()
	defer h.clocks.mutex.Unlock()
	return h.clocks.samples.ComputeMedians(nodeIDs, h.options.readLocalClocks(), includesLag)
}

// MedianTime returns the lower and upper median of the voters' wall clocks, in Unix milliseconds. They differ
// only for an even number of samples, and enclose a correct clock unless most of the sampled ones are wrong.
// ok is false without fresh samples from a quorum, which only a leader collects.
func (r *Replica) MedianTime() (lowerMillis, upperMillis int64, ok bool) {
	return r.computeMedianTime(false)
}

// GetMedianLagMs returns by how much the lower result of MedianTime may be behind, through the delay of its samples.
func (r *Replica) GetMedianLagMs() int64 {
	earliestMs, _, _ := r.computeMedianTime(false)
	latestMs, _, _ := r.computeMedianTime(true)
	return min(max(latestMs-earliestMs, 0), maxProbeRoundTrip.Milliseconds())
}

func (r *Replica) computeMedianTime(includesLag bool) (lowerMillis, upperMillis int64, ok bool) {
	membership := &r.Status().Membership
	lowerMillis, upperMillis, ok = r.host.getMedianTime(membership.Voters, includesLag)
	if ok && len(membership.Outgoing) > 0 {
		outgoingLower, outgoingUpper, hasOutgoing := r.host.getMedianTime(membership.Outgoing, includesLag)
		return min(lowerMillis, outgoingLower), max(upperMillis, outgoingUpper), hasOutgoing
	}
	return lowerMillis, upperMillis, ok
}
