package consensus

// ForgetReports tells the replicas that another process has replaced that of nodeID.
func (h *Host) ForgetReports(nodeID uint32) {
	h.mutex.Lock()
	defer h.unlock()
	for _, r := range h.listRunning() {
		r.node.ForgetReports(nodeID)
	}
}
