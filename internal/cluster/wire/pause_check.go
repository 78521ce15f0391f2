package wire

// IsSame accepts nil, which no leader's interval equals.
func (i *ElapsedInterval) IsSame(other *ElapsedInterval) bool {
	return i.GetTerm() == other.GetTerm() && i.GetPauseCount() == other.GetPauseCount()
}
