package witness

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// hedgeDelay is how long a position waits for the first witnesses before the spare receives it too.
	hedgeDelay = 3 * time.Millisecond
	// spareRefreshInterval bounds how far a spare is behind. A group with fewer entries calls all witnesses for each.
	spareRefreshInterval = 200 * time.Millisecond
)

// spareWitness is the witness that was not among the first Quorum to save a position that all of them received.
type spareWitness struct {
	nodeID     uint32
	selectedAt time.Time
}

// positionSave is one call of Recorder.RecordCommit. It ends by the same rule whether or not it has a spare: a Quorum has
// saved the position, or every one of awaitedIDs has answered.
type positionSave struct {
	recorder   *Recorder
	clusterMap *clustermap.Map
	groupID    uint32
	position   *wire.CommitPosition
	awaitedIDs []uint32
	wait       *quorumWait

	mutex      sync.Mutex
	uncalledID uint32 // the spare, until it is called
	stopHedge  func()
	savedIDs   []uint32
}

func (s *positionSave) start() {
	r := s.recorder
	value, _ := r.spares.Load(s.groupID)
	spare, _ := value.(spareWitness)
	var spareID uint32
	if len(s.awaitedIDs) > Quorum && slices.Contains(s.awaitedIDs, spare.nodeID) &&
		r.options.Runtime.Now().Sub(spare.selectedAt) < spareRefreshInterval {
		spareID = spare.nodeID
		s.mutex.Lock()
		s.uncalledID, s.stopHedge = spareID, r.options.StartTimer(hedgeDelay, s.callSpare)
		s.mutex.Unlock()
	}
	for _, nodeID := range s.awaitedIDs {
		if nodeID != spareID {
			s.callWitness(nodeID)
		}
	}
}

func (s *positionSave) callSpare() {
	s.mutex.Lock()
	nodeID := s.uncalledID
	s.uncalledID = 0
	s.mutex.Unlock()
	if nodeID != 0 {
		s.callWitness(nodeID)
	}
}

func (s *positionSave) callWitness(nodeID uint32) {
	s.recorder.sendPosition(s.clusterMap.GetTarget(nodeID), s.groupID, s.position, nil, func(err error) {
		if err == nil {
			s.recordSuccess(nodeID)
		} else {
			s.recorder.failingNodeIDs.Store(nodeID, true)
			s.callSpare()
		}
		s.wait.addResult(err)
	})
}

// recordSuccess replaces the hedge by a trailing save at a quorum, or selects the next spare if all witnesses were called.
func (s *positionSave) recordSuccess(nodeID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.savedIDs = append(s.savedIDs, nodeID)
	if len(s.savedIDs) != Quorum {
		return
	}
	if s.uncalledID != 0 {
		s.recorder.scheduleTrailingSave(groupWitness{s.groupID, s.uncalledID}, s.position)
		s.uncalledID = 0
		s.stopHedge()
		return
	}
	for _, awaitedID := range s.awaitedIDs {
		if !slices.Contains(s.savedIDs, awaitedID) {
			s.recorder.spares.Store(s.groupID, spareWitness{awaitedID, s.recorder.options.Runtime.Now()})
		}
	}
}

type groupWitness struct{ groupID, nodeID uint32 }

// scheduleTrailingSave sends position, or a later one, to spare within spareRefreshInterval. The group may become idle,
// and its last positions would then stay on only a Quorum of witnesses, one of which can lose its disk.
func (r *Recorder) scheduleTrailingSave(spare groupWitness, position *wire.CommitPosition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unsent, isScheduled := r.unsentPositions[spare]
	if !isScheduled {
		r.options.StartTimer(spareRefreshInterval, func() { r.sendTrailingSave(spare) })
	}
	if !isScheduled || position.IsAfter(unsent) {
		r.unsentPositions[spare] = position
	}
}

func (r *Recorder) sendTrailingSave(spare groupWitness) {
	r.mutex.Lock()
	position := r.unsentPositions[spare]
	delete(r.unsentPositions, spare)
	r.mutex.Unlock()
	// No write waits for the result, and the next call that one waits for detects a failed witness.
	r.sendPosition(r.options.Maps.Get().GetTarget(spare.nodeID), spare.groupID, position, nil, func(error) {})
}
