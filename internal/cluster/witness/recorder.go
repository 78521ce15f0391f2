package witness

import (
	"fmt"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	callTimeout = 500 * time.Millisecond
	// epochSaveTimeout lets a witness receive the map through its next heartbeat.
	epochSaveTimeout = 2 * time.Second
)

// Recorder saves a control node's evidence on storage nodes. It is safe for concurrent use, and no method blocks.
type Recorder struct {
	options        Options
	failingNodeIDs sync.Map // the witnesses whose last wire.RecordCommits failed
	spares         sync.Map // a spareWitness by group id

	mutex           sync.Mutex
	unsentPositions map[groupWitness]*wire.CommitPosition // each has one timer for its trailing save
}

// NewRecorder returns a recorder that expects every witness to answer.
func NewRecorder(options Options) *Recorder {
	return &Recorder{options: options, unsentPositions: map[groupWitness]*wire.CommitPosition{}}
}

// quorumWait calls done once, when Quorum results are nil or none is pending.
type quorumWait struct {
	mutex                    sync.Mutex
	pendingCount, savedCount int
	done                     func()
}

func startQuorumWait(resultCount int, done func()) *quorumWait {
	if resultCount == 0 {
		done()
	}
	return &quorumWait{pendingCount: resultCount, done: done}
}

func (w *quorumWait) addResult(err error) {
	w.mutex.Lock()
	wasDone := w.savedCount >= Quorum
	w.pendingCount--
	if err == nil {
		w.savedCount++
	}
	isDone := w.savedCount >= Quorum || w.pendingCount == 0
	w.mutex.Unlock()
	if isDone && !wasDone {
		w.done()
	}
}

// RecordCommit calls done once a quorum has saved position, or every witness has answered or is known to fail.
// done must not block.
func (r *Recorder) RecordCommit(groupID uint32, position *wire.CommitPosition, done func()) {
	current := r.options.Maps.Get()
	var awaitedIDs, failingIDs []uint32
	for _, nodeID := range ListWritable(current, groupID) {
		if _, isFailing := r.failingNodeIDs.Load(nodeID); isFailing {
			failingIDs = append(failingIDs, nodeID)
		} else {
			awaitedIDs = append(awaitedIDs, nodeID)
		}
	}
	save := &positionSave{recorder: r, clusterMap: current, groupID: groupID, position: position, awaitedIDs: awaitedIDs}
	save.wait = startQuorumWait(len(awaitedIDs), done)
	save.start()
	for _, nodeID := range failingIDs {
		r.sendPosition(current.GetTarget(nodeID), groupID, position, nil, func(err error) {
			if err == nil {
				r.failingNodeIDs.Delete(nodeID)
			}
		})
	}
}

// sendPosition repeats its call once, if the witness has a position of another term that the local replica has too.
func (r *Recorder) sendPosition(target rpc.Target, groupID uint32, position, verified *wire.CommitPosition, done func(error)) {
	request := &wire.WitnessedCommits{Positions: map[uint32]*wire.CommitPosition{groupID: position}, Incarnation: r.options.Incarnation}
	if verified != nil {
		request.VerifiedPositions = map[uint32]*wire.CommitPosition{groupID: verified}
	}
	wire.RecordCommits.Start(r.options.Client, target, request, nil, callTimeout, func(response *wire.WitnessedCommits, err error) {
		stored := response.GetPositions()[groupID]
		if stored == nil {
			done(err)
			return
		}
		r.options.Go(func() { // The verification may read the disk.
			r.options.Replicas.FindLedger(groupID).RecordPosition(stored)
			if r.options.Replicas.HasCommits(groupID, stored) && verified == nil {
				r.sendPosition(target, groupID, position, stored, done)
			} else {
				done(fmt.Errorf("witness %d keeps entry %d of term %d", target.NodeID, stored.Index, stored.Term))
			}
		})
	})
}

// SaveEpoch calls done once a quorum of the root group's witnesses has saved the history point of current, or every
// witness has answered or timed out.
func (r *Recorder) SaveEpoch(current *clustermap.Map, done func()) {
	nodeIDs := ListWritable(current, clustermap.RootGroupID)
	wait := startQuorumWait(len(nodeIDs), func() { r.options.Go(done) }) // A result arrives on the event loop.
	for _, nodeID := range nodeIDs {
		wire.SaveHistoryPoint.Start(r.options.Client, current.GetTarget(nodeID), &wire.MapEpoch{Epoch: current.Epoch}, nil, epochSaveTimeout,
			func(_ *wire.Empty, err error) { wait.addResult(err) })
	}
}
