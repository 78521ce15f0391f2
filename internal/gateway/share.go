package gateway

import (
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/eventloop"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// waitForBandwidth charges the transfer of a value, and waits until it may start.
func (o *Operation) waitForBandwidth(size int, weight transferWeight) error {
	if size <= maxUnreservedBytes {
		return nil
	}
	return o.waitForShare(sizedWork, getTransferCost(size, weight))
}

func (o *Operation) waitForShare(class workClass, cost Cost) error {
	now := time.Now()
	reserved, err := o.reserveShare(class, cost, now)
	if reserved.start > 0 {
		o.task.Sleep(reserved.start)
		o.timing.endStage(stageQueue)
	}
	return err
}

// reserveBatch charges itemCount items together, so that a refusal precedes all of them. waitForItem
// spreads their starts over the reserved time.
func (o *Operation) reserveBatch(cost Cost, itemCount int) (waitForItem func(task *eventloop.Task, index int), err error) {
	now := time.Now()
	reserved, err := o.reserveShare(sizedWork, cost, now)
	return func(task *eventloop.Task, index int) {
		if delay := reserved.start + (reserved.end-reserved.start)*time.Duration(index)/time.Duration(itemCount); delay > 0 {
			task.Sleep(time.Until(now.Add(delay)))
		}
	}, err
}

// reserveShare returns a schedule that ends within getMaxWait. It delays a
// refusal by as much, because a client that retried at once would cost more than the work that it is refused.
func (o *Operation) reserveShare(class workClass, cost Cost, now time.Time) (schedule, error) {
	maxDelay := o.getMaxWait(now)
	reserved := o.gateway.admission.fairShares.reserve(o.tenant.ID, class, cost, now, maxDelay)
	if reserved.start > 0 {
		o.gateway.metrics.shareDelays.Inc()
	}
	if reserved.start > maxDelay {
		o.task.Sleep(maxDelay)
		return schedule{}, apierror.Errorf(http.StatusServiceUnavailable, "overloaded", "tenant %s is over its share of the gateway: its earlier requests would delay this one by %s; the limit is %s",
			o.tenant.Name, reserved.start.Round(time.Millisecond), maxDelay.Round(time.Millisecond))
	}
	return schedule{reserved.start, min(reserved.end, maxDelay)}, nil
}

// refundShare returns sized work that was charged and not done.
func (o *Operation) refundShare(cost Cost) {
	if cost > 0 {
		o.gateway.admission.fairShares.reserve(o.tenant.ID, sizedWork, -cost, time.Now(), 0)
	}
}
