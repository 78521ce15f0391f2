package streamserver

import "time"

const (
	// A request is overdue after overdueTime. They are counted that often while a stream has minCountedRequestCount open.
	overdueTime            = 100 * time.Millisecond
	minCountedRequestCount = requestCredit / 4
)

// scheduleCreditCheckLocked follows each change that may leave the stream with many overdue requests.
func (s *session) scheduleCreditCheckLocked() {
	if s.isCreditCheckScheduled || s.isClosed || len(s.requests)-s.idleCount < minCountedRequestCount && s.extraCredit == 0 {
		return
	}
	s.isCreditCheckScheduled = true
	s.server.loop.NewTimer(s.adjustExtraCredit).Set(time.Now().Add(overdueTime))
}

// adjustExtraCredit keeps the requests that wait for a stalled group from displacing others. The client cannot tell them
// apart, and lets a tenant have as many open requests as there is credit left. So each adds two credits: one for the stream,
// and one for its tenant. A higher requestCredit would also lengthen the queues of a client that is overloaded itself.
func (s *session) adjustExtraCredit() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	extraCredit, overdueBefore := 0, time.Now().Add(-overdueTime)
	for _, request := range s.requests {
		if !request.hasReturnedCredit && !request.StartedAt.After(overdueBefore) {
			extraCredit += 2
		}
	}
	s.returnedCredit, s.extraCredit = s.returnedCredit+extraCredit-s.extraCredit, extraCredit
	if s.returnedCredit > 0 {
		s.wakeWriterLocked()
	}
	s.isCreditCheckScheduled = false
	s.scheduleCreditCheckLocked()
}
