package storage

import (
	"maps"
	"sync"
)

// unregisteredWriters has the gateway processes that stored bodies without a registration, until a heartbeat has
// delivered them. Such a process cannot report its failed third writes.
type unregisteredWriters struct {
	mutex   sync.Mutex
	nodeIDs map[uint64]uint32 // by incarnation
}

func (w *unregisteredWriters) addWriters(nodeIDs map[uint64]uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.nodeIDs == nil {
		w.nodeIDs = map[uint64]uint32{}
	}
	maps.Copy(w.nodeIDs, nodeIDs)
}

func (w *unregisteredWriters) takeWriters() (nodeIDs map[uint64]uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	nodeIDs, w.nodeIDs = w.nodeIDs, nil
	return nodeIDs
}
