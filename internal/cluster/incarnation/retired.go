package incarnation

import (
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// maxRetiredCount bounds the memory for a node in a crash loop. The root leader still refuses an older process.
const maxRetiredCount = 64

// retiredSet has the incarnations that later registrations have replaced in the map. One that the map merely lacks
// is not among them, because it may be waiting for the root group.
type retiredSet struct {
	mutex        sync.Mutex
	nodes        map[uint32]*wire.Node // of the last map
	point        *wire.HistoryPoint    // of the last map
	incarnations map[uint32][]uint64
}

func (s *retiredSet) observeMap(current *clustermap.Map) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.incarnations == nil {
		s.incarnations = map[uint32][]uint64{}
	}
	if s.point.GetBranchId() != 0 && !current.Extends(s.point) {
		s.nodes = nil // The epochs of different histories do not order registrations.
	}
	for nodeID, previous := range s.nodes {
		if current.Nodes[nodeID].GetRegisteredEpoch() > previous.RegisteredEpoch && previous.Incarnation != 0 {
			retired := s.incarnations[nodeID]
			s.incarnations[nodeID] = append(retired[max(0, len(retired)+1-maxRetiredCount):], previous.Incarnation)
		}
	}
	s.nodes, s.point = current.Nodes, current.GetPoint()
}

// checkIncarnation refuses a retired incarnation of registered, which may be nil.
func (s *retiredSet) checkIncarnation(registered *wire.Node, incarnation uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if incarnation == registered.GetIncarnation() || !slices.Contains(s.incarnations[registered.GetId()], incarnation) {
		return nil
	}
	return newSupersededError(registered.Name, incarnation, registered.Address)
}

// ObserveMap retires the incarnations that current has replaced, which may include this one.
func (r *Registry) ObserveMap(current *clustermap.Map) {
	r.retired.observeMap(current)
	if r.isControlNode() {
		return
	}
	r.version.Add(1)
	if err := r.retired.checkIncarnation(current.Nodes[r.self.NodeId], r.self.Id); err != nil {
		r.end(err)
	}
}

// ReportConflict ends the incarnation because the root leader refused to register it.
func (r *Registry) ReportConflict(refusal error) { r.end(refusal) }
