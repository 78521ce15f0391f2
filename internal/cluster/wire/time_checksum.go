package wire

// ExtendChecksum adds values to a checksum. Any change of one value changes the result, because the factor is odd.
func ExtendChecksum(checksum uint64, values ...int64) uint64 {
	const factor = 0x9e3779b97f4a7c15
	for _, value := range values {
		checksum = (checksum + uint64(value) + 1) * factor
	}
	return checksum
}

// ComputeChecksum covers the fields that can shift a time. It accepts nil.
func (c *AcceptedClock) ComputeChecksum() uint64 {
	step := c.GetPendingStep()
	return ExtendChecksum(0, c.GetOffsetMs(), c.GetLastStepMs(), int64(c.GetOutageCount()), step.GetSizeMs(), step.GetStartElapsedMs())
}

// ComputeTimeChecksum returns the right value of TimeChecksum.
func (e *IndexEntry) ComputeTimeChecksum() uint64 {
	return ExtendChecksum(e.AcceptedClock.ComputeChecksum(), e.TimeMs, e.ElapsedMs, e.LatestTimeMs, e.EarliestTimeMs)
}

// HasDamagedTimes reports a change of the times since the leader read its clock.
func (e *IndexEntry) HasDamagedTimes() bool {
	return e.TimeChecksum != 0 && e.TimeChecksum != e.ComputeTimeChecksum()
}
