package admission

// IsMemoryScarce reports whether the largest reservation no longer fits the budget.
func (s *Scheduler) IsMemoryScarce() bool {
	return s.memory.GetCapacity()-s.memory.GetUsed() < int64(s.GetMaxReservation())
}
