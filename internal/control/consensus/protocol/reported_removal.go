package protocol

// RecheckRemoval rejoins as after a restart if only a peer's report says that this replica was removed.
func (n *Node) RecheckRemoval() {
	if !n.isStopped && n.isRemoved() && n.membership.Contains(n.config.ID) {
		n.beginRejoin()
		n.advance()
	}
}
