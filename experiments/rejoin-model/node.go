package main

import (
	"encoding/binary"
	"hash/fnv"
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	maxNodeID     = 8
	electionTicks = 10
)

var discardLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// LogPosition identifies the last entry of a log.
type LogPosition struct{ term, index uint64 }

func (p LogPosition) isAtLeast(other LogPosition) bool {
	return p.term > other.term || p.term == other.term && p.index >= other.index
}

// IncarnationVector maps a node id to its highest known incarnation.
type IncarnationVector [maxNodeID + 1]uint64

// Configuration is a ConfState and the log index at which it was applied or restored.
type Configuration struct {
	index uint64
	state *pb.ConfState
}

// DiskImage is the durable state of a node. The zero value is an empty disk.
type DiskImage struct {
	term, vote, commit uint64
	snapshot           *pb.Snapshot
	entries            []*pb.Entry
	incarnations       IncarnationVector
	generations        IncarnationVector // see duplicates.go
	last               LogPosition
}

// Node hosts one RawNode. rawNode is nil while the process is stopped.
type Node struct {
	id            uint64
	cluster       *Cluster
	rawNode       *raft.RawNode
	storage       *raft.MemoryStorage
	disk          DiskImage // snapshot and entries are current only while the process is stopped
	backups       []DiskImage
	configuration Configuration
	applied       uint64
	stateHash     uint64
	startCount    int
	highestTerm   uint64 // checker state: survives rollback
	rejoin        RejoinState

	writes  []pendingWrite
	durable DiskImage // valid while there are writes

	generation  uint64            // counts the duplicates of the node
	generations IncarnationVector // the newest known process of each node, saved at once
}

// snapshotStorage serves snapshots at the applied index, so that they include new learners.
type snapshotStorage struct {
	*raft.MemoryStorage
	node *Node
}

func (s snapshotStorage) Snapshot() (*pb.Snapshot, error) {
	term, err := s.Term(s.node.applied)
	return makeSnapshot(s.node.applied, term, s.node.configuration.state, s.node.stateHash), err
}

func makeSnapshot(index, term uint64, state *pb.ConfState, stateHash uint64) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     binary.BigEndian.AppendUint64(nil, stateHash),
		Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: state},
	}
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func (n *Node) isRunning() bool { return n.rawNode != nil }
func (n *Node) isLeader() bool {
	return n.isRunning() && n.rawNode.BasicStatus().RaftState == raft.StateLeader
}

func (n *Node) getLastPosition() LogPosition {
	index, _ := n.storage.LastIndex()
	term, _ := n.storage.Term(index)
	return LogPosition{term, index}
}

// buildImage returns the disk as it will be after all pending writes.
func (n *Node) buildImage() DiskImage {
	image := n.disk
	if n.isRunning() {
		first, _ := n.storage.FirstIndex()
		last, _ := n.storage.LastIndex()
		image.entries, image.last = nil, n.getLastPosition()
		if last >= first {
			entries, _ := n.storage.Entries(first, last+1, math.MaxUint64)
			image.entries = slices.Clone(entries)
		}
	}
	return image
}

func (n *Node) stopProcess() { n.disk, n.rawNode, n.writes = n.copyDisk(), nil, nil }

func (n *Node) startProcess() {
	n.startCount++
	n.generations[n.id] = n.generation
	if n.cluster.options.isRemoved("durable_record") {
		n.disk.incarnations = func() (own IncarnationVector) { own[n.id] = n.disk.incarnations[n.id]; return }()
	}
	n.createRawNode()
	n.beginRejoin()
}

func (n *Node) createRawNode() {
	n.storage = raft.NewMemoryStorage()
	n.applied, n.stateHash, n.configuration = 0, 0, Configuration{}
	if n.disk.snapshot != nil {
		n.restoreSnapshot(n.disk.snapshot)
	}
	panicOnError(n.storage.Append(n.disk.entries))
	panicOnError(n.storage.SetHardState(&pb.HardState{Term: new(n.disk.term), Vote: new(n.disk.vote), Commit: new(n.disk.commit)}))
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: n.id, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: snapshotStorage{n.storage, n},
		Applied: n.applied, MaxSizePerMsg: n.cluster.maxMessageBytes, MaxInflightMsgs: 16,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true, Logger: discardLogger,
	})
	panicOnError(err)
	n.rawNode = rawNode
	n.processReady()
}

func (n *Node) restoreSnapshot(snapshot *pb.Snapshot) {
	panicOnError(n.storage.ApplySnapshot(snapshot))
	n.disk.snapshot = snapshot
	n.applied, n.stateHash = snapshot.GetMetadata().GetIndex(), binary.BigEndian.Uint64(snapshot.GetData())
	n.configuration = Configuration{n.applied, snapshot.GetMetadata().GetConfState()}
}

func (n *Node) compactLog() {
	if n.applied <= n.disk.snapshot.GetMetadata().GetIndex() {
		return
	}
	n.disk.snapshot, _ = snapshotStorage{n.storage, n}.Snapshot()
	n.disk.commit = max(n.disk.commit, n.applied)
	panicOnError(n.storage.Compact(n.applied))
}

// processReady starts writes, sends and applies.
func (n *Node) processReady() {
	for n.rawNode.HasReady() {
		ready, status := n.rawNode.Ready(), n.rawNode.BasicStatus()
		for _, message := range ready.Messages {
			if message.GetTo() == raft.LocalAppendThread {
				n.startWrite(message)
			}
		}
		if status.RaftState == raft.StateLeader {
			n.cluster.checkLeader(n, status.GetTerm())
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
			case raft.LocalApplyThread:
				for _, entry := range message.GetEntries() {
					n.applyEntry(entry, status.GetTerm())
				}
				_ = n.rawNode.Step(message.GetResponses()[0])
			default:
				n.sendEnvelope(&Envelope{to: message.GetTo(), message: message})
				if message.GetType() == pb.MsgSnap {
					n.rawNode.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
				}
			}
		}
		for _, readState := range ready.ReadStates {
			n.cluster.checkRead(n, readState)
		}
	}
}

func (n *Node) applyEntry(entry *pb.Entry, currentTerm uint64) {
	hash := fnv.New64a()
	hash.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.stateHash), entry.GetTerm()))
	hash.Write(entry.GetData())
	n.applied, n.stateHash = entry.GetIndex(), hash.Sum64()
	n.cluster.checkCommit(n, entry, currentTerm)
	if entry.GetType() == pb.EntryConfChangeV2 {
		change := &pb.ConfChangeV2{}
		panicOnError(proto.Unmarshal(entry.GetData(), change))
		n.configuration = Configuration{n.applied, n.rawNode.ApplyConfChange(change)}
		if n.applied > n.cluster.configuration.index {
			n.cluster.configuration = n.configuration
			n.cluster.statistics.configurationChanges++
		}
	}
}

func (n *Node) sendEnvelope(envelope *Envelope) {
	envelope.from, envelope.incarnations, envelope.generations = n.id, n.disk.incarnations, n.generations
	n.cluster.network = append(n.cluster.network, envelope)
}
