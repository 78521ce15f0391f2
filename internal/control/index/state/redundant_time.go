package state

// redundantTime has three copies of a time, so that a flipped bit in one has no effect. A replica keeps its elapsed time
// in memory for its whole life, and every other replica follows it once this one leads.
type redundantTime [3]int64

func newRedundantTime(timeMs int64) redundantTime { return redundantTime{timeMs, timeMs, timeMs} }

// getMs returns the majority of each bit.
func (t *redundantTime) getMs() int64 { return t[0]&t[1] | t[0]&t[2] | t[1]&t[2] }
