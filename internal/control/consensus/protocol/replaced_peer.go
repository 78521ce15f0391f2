package protocol

import "maps"

// ForgetReports discards the terms that a process of nodeID has reported, after another has replaced it. Both may
// have been running, and then the term of the earlier one does not bound those in which its successor took part.
func (n *Node) ForgetReports(nodeID uint32) {
	if n.rejoin.fenceTerm == 0 {
		maps.DeleteFunc(n.rejoin.terms, func(replicaID, _ uint64) bool { return GetReplicaNodeID(replicaID) == nodeID })
	}
}
