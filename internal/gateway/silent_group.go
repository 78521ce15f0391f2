package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/gateway/admission"
)

// silentGroupTimeout is how long a put may hold scarce memory for a group that has sent no clock sample recently.
const silentGroupTimeout = time.Second

var errGroupSilent = errors.New("the index group does not answer, and other requests need the value's memory")

// fetchGroupTime fails with errGroupSilent if w must give up, so that one group's outage does not fail the puts to others.
func (o *Operation) fetchGroupTime(w *pendingWrite) error {
	g := o.gateway
	if w.Write.Size <= admission.MaxUnreservedBytes || w.certification.IsRenewalOnly {
		return g.index.FetchGroupTime(o.task, w.GroupID, o.deadline)
	}
	if w.firstTimeRequestAt.IsZero() {
		w.firstTimeRequestAt = time.Now()
	}
	err := g.index.FetchGroupTime(o.task, w.GroupID, time.Now().Add(min(silentGroupTimeout, time.Until(o.deadline))))
	if err != nil && time.Since(w.firstTimeRequestAt) >= silentGroupTimeout && g.scheduler.IsMemoryScarce() {
		return fmt.Errorf("%w: %w", errGroupSilent, err)
	}
	return err
}
