package main

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Options selects the protocol variant and the fault model.
type Options struct {
	protocol          Protocol
	voterCount        int
	changesMembership bool
	usesPhases        bool
	removed           []string // safeguards, or the fault model rules one_fault_at_a_time and disk_faults

	// These apply to term_fence only.
	termBlockSize       uint64 // a fence is the first term of the next block; default 1
	delaysWrites        bool
	hasPartialRollbacks bool
	hasDuplicates       bool
	usesTokens          bool
}

func (o Options) getTermBlockSize() uint64 { return max(o.termBlockSize, 1) }

func (o Options) isRemoved(safeguard string) bool { return slices.Contains(o.removed, safeguard) }

// Envelope carries exactly one of message, request, reply and token.
type Envelope struct {
	from, to     uint64
	incarnations IncarnationVector
	message      *pb.Message
	request      *RejoinRequest
	reply        *RejoinReply
	token        *Token
	generations  IncarnationVector
}

func (e *Envelope) hasType(types ...pb.MessageType) bool {
	return e.message != nil && slices.Contains(types, e.message.GetType())
}

// Violation is a failed check or a library panic.
type Violation struct{ kind, detail string }

// Statistics counts events, to show that a passing run exercised the protocol.
type Statistics struct{ messages, commits, reads, elections, rejoins, diskFaults, configurationChanges, duplicates, tokenStarts int }

type committedEntry struct{ entryTerm, commitTerm, stateHash uint64 }

// Cluster is the simulated network, the nodes and the checker.
type Cluster struct {
	options         Options
	random          *rand.Rand
	nodes           []*Node // indexed by id; element 0 is nil
	superseded      *Node   // the earlier process of a duplicated node, or nil
	delaysWrites    bool
	network         []*Envelope
	maxMessageBytes uint64
	configuration   Configuration
	faultyID        uint64 // the node that has not caught up since its disk fault, or 0
	committed       []committedEntry
	leaders         map[uint64][2]int // term -> node id and start count
	readMinimums    []uint64          // read id -> global commit index when the read began
	proposalCount   uint64
	statistics      Statistics
}

func newCluster(options Options, seed uint64) *Cluster {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key) // The library draws election timeouts from this reader.
	c := &Cluster{options: options, random: rand.New(rand.NewPCG(seed, 1)), nodes: []*Node{nil},
		leaders: map[uint64][2]int{}, committed: []committedEntry{{}, {1, 1, 0}}, maxMessageBytes: 1 << 20}
	if seed%3 == 1 {
		c.maxMessageBytes = 1
	}
	state := &pb.ConfState{AutoLeave: new(false)}
	for id := range options.voterCount {
		state.Voters = append(state.Voters, uint64(id+1))
	}
	c.configuration = Configuration{1, state}
	for range options.voterCount {
		c.addNode(DiskImage{term: 1, commit: 1, snapshot: makeSnapshot(1, 1, state, 0)})
	}
	for _, node := range c.nodes[1:] {
		node.startProcess()
	}
	c.deliverAll(matchAny)
	c.delaysWrites = options.delaysWrites
	return c
}

func (c *Cluster) addNode(disk DiskImage) *Node {
	node := &Node{id: uint64(len(c.nodes)), cluster: c, disk: disk}
	c.nodes = append(c.nodes, node)
	return node
}

func reportViolation(kind, format string, arguments ...any) {
	panic(&Violation{kind, fmt.Sprintf(format, arguments...)})
}

func captureViolation(run func()) (violation *Violation) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Violation:
			violation = value
		default:
			violation = &Violation{"panic", fmt.Sprint(value)}
			if strings.Contains(violation.detail, "tocommit") {
				violation.kind = "tocommit_panic"
			}
		}
	}()
	run()
	return nil
}

func (c *Cluster) getCommitIndex() uint64 { return uint64(len(c.committed) - 1) }

func (c *Cluster) checkLeader(node *Node, term uint64) {
	identity := [2]int{int(node.id), node.startCount}
	if previous, ok := c.leaders[term]; ok {
		if previous != identity {
			reportViolation("two_leaders", "term=%d has leaders %v and %v (id, start count)", term, previous, identity)
		}
		return
	}
	c.leaders[term] = identity
	c.statistics.elections++
	for index := node.applied + 1; index <= c.getCommitIndex(); index++ {
		expected := c.committed[index]
		if actual, _ := node.storage.Term(index); expected.commitTerm < term && actual != expected.entryTerm {
			reportViolation("lost_entry", "leader=%d term=%d lacks committed index=%d", node.id, term, index)
		}
	}
}

func (c *Cluster) checkCommit(node *Node, entry *pb.Entry, currentTerm uint64) {
	if entry.GetIndex() > c.getCommitIndex() {
		c.committed = append(c.committed, committedEntry{entry.GetTerm(), currentTerm, node.stateHash})
		c.statistics.commits++
	} else if c.committed[entry.GetIndex()].stateHash != node.stateHash {
		reportViolation("lost_entry", "node=%d applied a different entry at committed index=%d", node.id, entry.GetIndex())
	}
}

func (c *Cluster) checkRead(node *Node, readState raft.ReadState) {
	c.statistics.reads++
	if minimum := c.readMinimums[binary.BigEndian.Uint64(readState.RequestCtx)]; readState.Index < minimum {
		reportViolation("stale_read", "node=%d read index=%d, expected at least %d", node.id, readState.Index, minimum)
	}
}

// checkTermMonotonic checks the lemma behind term_fence. It is skipped when a safeguard is removed,
// so that those runs must violate an externally visible property.
func (c *Cluster) checkTermMonotonic(node *Node) {
	if len(c.options.removed) == 0 && !c.options.changesMembership && node.disk.term < node.highestTerm {
		reportViolation("term_regressed", "node=%d rejoined at term=%d after term=%d", node.id, node.disk.term, node.highestTerm)
	}
}

func (c *Cluster) proposeEntry(id uint64) { c.proposeOn(c.nodes[id]) }

func (c *Cluster) proposeOn(node *Node) {
	if node.isLeader() {
		c.proposalCount++
		_ = node.rawNode.Propose(binary.BigEndian.AppendUint64(nil, c.proposalCount))
		node.processReady()
	}
}

func (c *Cluster) beginRead(id uint64) {
	if node := c.nodes[id]; node.isRunning() && node.rejoin.isActive {
		node.rawNode.ReadIndex(binary.BigEndian.AppendUint64(nil, uint64(len(c.readMinimums))))
		c.readMinimums = append(c.readMinimums, c.getCommitIndex())
		node.processReady()
	}
}

func (c *Cluster) restartNode(id uint64) {
	c.nodes[id].stopProcess()
	c.nodes[id].startProcess()
}

// replaceDisk restarts the node from image, unless another node has not caught up since its disk fault.
func (c *Cluster) replaceDisk(id uint64, image DiskImage) bool {
	if c.options.isRemoved("disk_faults") || c.faultyID != 0 && c.faultyID != id && !c.options.isRemoved("one_fault_at_a_time") {
		return false
	}
	node := c.nodes[id]
	node.stopProcess()
	if c.options.hasPartialRollbacks && c.random.IntN(2) == 0 {
		image = c.rollBackPartially(node, image)
	}
	node.disk, node.generations, c.faultyID = image, image.generations, id
	c.statistics.diskFaults++
	node.startProcess()
	return true
}

// expireLeases has the effect of an election timeout on the CheckQuorum lease of every follower.
func (c *Cluster) expireLeases() {
	for _, node := range c.listProcesses() {
		if node.isRunning() {
			_ = node.rawNode.ForgetLeader()
			node.processReady()
		}
	}
}

// Filter selects envelopes. Envelopes that do not match stay in the network.
type Filter func(*Envelope) bool

func matchAny(*Envelope) bool { return true }

func matchNodes(ids ...uint64) Filter {
	return func(e *Envelope) bool { return slices.Contains(ids, e.from) && slices.Contains(ids, e.to) }
}

func (c *Cluster) takeEnvelopes(filter Filter) (taken []*Envelope) {
	c.network = slices.DeleteFunc(c.network, func(e *Envelope) bool {
		matches := filter(e)
		if matches {
			taken = append(taken, e)
		}
		return matches
	})
	return taken
}

func (c *Cluster) deliverEnvelope(envelope *Envelope) {
	node := c.findReceiver(envelope)
	if !node.isRunning() || !node.mergeGenerations(envelope) {
		return
	}
	c.statistics.messages++
	node.handleEnvelope(envelope)
	if node == c.nodes[c.faultyID] && node.rejoin.isCaughtUp && (c.options.protocol != protocolStock || node.applied == c.getCommitIndex()) {
		c.faultyID = 0
	}
}

// deliverRound delivers the matching envelopes that are in the network now: one message delay.
func (c *Cluster) deliverRound(filter Filter) int {
	envelopes := c.takeEnvelopes(filter)
	for _, envelope := range envelopes {
		c.deliverEnvelope(envelope)
	}
	c.completeSomeWrites()
	return len(envelopes)
}

func (c *Cluster) deliverAll(filter Filter) {
	for round := 0; round < 60 && c.deliverRound(filter) > 0; round++ {
	}
}

func (c *Cluster) tickNodes(ids ...uint64) {
	for _, node := range c.nodes[1:] {
		if node.isRunning() && (len(ids) == 0 || slices.Contains(ids, node.id)) {
			node.handleTick()
		}
	}
}

// checkProgress requires, on a reliable network, a new commit on every running voter and a completed read.
func (c *Cluster) checkProgress() {
	c.superseded = nil
	for _, node := range c.nodes[1:] {
		for len(node.writes) > 0 {
			node.completeWrites(len(node.writes))
		}
	}
	c.delaysWrites = false
	c.deliverAll(matchAny)
	initialCommit, initialReads := c.getCommitIndex(), c.statistics.reads
	for range 50 * electionTicks {
		c.tickNodes()
		for _, node := range c.nodes[1:] {
			if node.isLeader() {
				c.proposeEntry(node.id)
				c.beginRead(node.id)
			}
		}
		c.deliverAll(matchAny)
		isVoterBehind := slices.ContainsFunc(c.configuration.state.GetVoters(), func(id uint64) bool {
			node := c.nodes[id]
			return node.isRunning() && (node.applied <= initialCommit || !node.rejoin.isCaughtUp)
		})
		if !isVoterBehind && c.statistics.reads > initialReads {
			return
		}
	}
	detail := fmt.Sprintf("commit=%d configuration=%v", c.getCommitIndex(), c.configuration)
	for _, node := range c.nodes[1:] {
		if node.isRunning() {
			detail += fmt.Sprintf("\n  node=%d term=%d last=%v applied=%d active=%t caught_up=%t voters=%v/%v rejoin_voters=%v/%v", node.id, node.disk.term,
				node.getLastPosition(), node.applied, node.rejoin.isActive, node.rejoin.isCaughtUp,
				node.configuration.state.GetVoters(), node.configuration.state.GetVotersOutgoing(),
				node.rejoin.configuration.state.GetVoters(), node.rejoin.configuration.state.GetVotersOutgoing())
		}
	}
	reportViolation("no_progress", "%s", detail)
}
