package scheduler

// estimateGroupBytes returns the mean size of one copy of a placement group. Partial copies raise it, which errs toward fewer moves.
func (a *allocator) estimateGroupBytes() uint64 {
	var bodyBytes uint64
	copyCount := 0
	for _, node := range a.nodes {
		if node.isUp() && node.storage != nil {
			bodyBytes, copyCount = bodyBytes+node.storage.BodyBytes, copyCount+node.completeCount
		}
	}
	return bodyBytes / uint64(max(copyCount, 1))
}

// hasSpaceForGroup reports whether node keeps minFreeBytes after it has received its incoming groups and one more.
// Its last heartbeat alone would admit moves until it is full, and those groups would then move again.
func (p *placementPlan) hasSpaceForGroup(node *allocation, minFreeBytes uint64) bool {
	return node.storage == nil || node.storage.FreeBytes >= minFreeBytes+uint64(node.incoming+1)*p.groupBytes
}

// hasKeptItsCopies tells a node that has returned with its disk from one with an empty disk.
func (p *placementPlan) hasKeptItsCopies(node *allocation) bool {
	return node.storage != nil && node.storage.BodyBytes >= uint64(node.completeCount)*p.groupBytes/2
}
