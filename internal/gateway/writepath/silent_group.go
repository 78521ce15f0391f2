package writepath

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/gateway/admission"
)

// silentGroupTimeout is how long a put may hold scarce memory for a group that has sent no clock sample recently.
const silentGroupTimeout = time.Second

var errGroupSilent = errors.New("the index group does not answer, and other requests need the value's memory")

// fetchGroupTime fails with errGroupSilent if pending must give up, so that one group's outage does not fail the puts to others.
func (w *Writer) fetchGroupTime(pending *pendingWrite) error {
	s := w.service
	if pending.getValueSize() <= admission.MaxUnreservedBytes || pending.certification.IsReverificationOnly {
		return s.index.FetchGroupTime(w.request.Task, pending.GroupID, w.request.Deadline)
	}
	if pending.firstTimeRequestAt.IsZero() {
		pending.firstTimeRequestAt = time.Now()
	}
	err := s.index.FetchGroupTime(w.request.Task, pending.GroupID, time.Now().Add(min(silentGroupTimeout, time.Until(w.request.Deadline))))
	if err != nil && time.Since(pending.firstTimeRequestAt) >= silentGroupTimeout && s.scheduler.IsMemoryScarce() {
		return fmt.Errorf("%w: %w", errGroupSilent, err)
	}
	return err
}
