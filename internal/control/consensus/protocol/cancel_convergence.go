package protocol

// CancelConvergence drops the target of ConvergeVoters. The leader still leaves a joint configuration, and removes lost voters.
func (n *Node) CancelConvergence() { n.convergence.target = nil }
