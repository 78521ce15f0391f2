package routing

import (
	"maps"
	"sync"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// damageReport has a nodeID of 0 if a storage node reports on itself. With writerIncarnation, it names an unregistered
// process of the gateway nodeID instead of a prefix.
type damageReport struct {
	prefix, nodeID    uint32
	writerIncarnation uint64
}

// heartbeatSession is what a node remembers of the root leader's responses. The leader answers before it has
// committed the reported damage, so the node keeps that for a successor.
type heartbeatSession struct {
	mutex         sync.Mutex
	nonce, termID uint64
	// termIDs has, for each uncommitted report, the term that received it.
	termIDs map[damageReport]uint64
}

// fillRequest adds the nonce together with the reports of earlier terms, so no leader counts the node's reports as complete without them.
func (s *heartbeatSession) fillRequest(request *wire.HeartbeatRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request.Nonce = s.nonce
	for report, termID := range s.termIDs {
		if termID == s.termID && !request.IsFinal {
			continue
		}
		if report.writerIncarnation != 0 {
			if request.RepeatedWriters == nil {
				request.RepeatedWriters = map[uint64]uint32{}
			}
			request.RepeatedWriters[report.writerIncarnation] = report.nodeID
			continue
		}
		request.DamagedPrefixes = append(request.DamagedPrefixes, report.prefix)
		if report.nodeID != 0 {
			request.DamagedNodeIds = append(request.DamagedNodeIds, report.nodeID)
		}
	}
}

func (s *heartbeatSession) recordResponse(request *wire.HeartbeatRequest, response *wire.HeartbeatResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nonce, s.termID = response.Nonce, response.TermId
	if s.termIDs == nil {
		s.termIDs = map[damageReport]uint64{}
	}
	for index, prefix := range request.DamagedPrefixes {
		report := damageReport{prefix: prefix}
		if index < len(request.DamagedNodeIds) {
			report.nodeID = request.DamagedNodeIds[index]
		}
		s.termIDs[report] = s.termID
	}
	for _, writers := range []map[uint64]uint32{request.UnregisteredWriters, request.RepeatedWriters} {
		for incarnation, nodeID := range writers {
			s.termIDs[damageReport{nodeID: nodeID, writerIncarnation: incarnation}] = s.termID
		}
	}
	if !response.IsDamageUncommitted {
		maps.DeleteFunc(s.termIDs, func(_ damageReport, termID uint64) bool { return termID == s.termID })
	}
}
