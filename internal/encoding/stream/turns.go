package stream

import (
	"context"
	"slices"
	"time"
)

const (
	// limitOvershoot leaves room for tenants with few requests also under a low limit. It counts requests with an
	// inline body: as many large uploads would be seconds of work.
	limitOvershoot = 512
	// maxCreditWait equals the longest wait in a gateway's backlog.
	maxCreditWait = 4500 * time.Millisecond
)

// waitingCall is a call of Start that has found no credit.
type waitingCall struct {
	call    *Call
	request Request
	result  chan error
}

// hasRoomLocked reports whether the tenant may open another request.
//
// It may have as many as the stream has credit left, so one tenant takes at most half of that. While the gateway sets a
// limit, it may exceed that the more, the fewer it has. With under half of the tenants' mean, it also has room
// while a flood is still far above a new limit. So a tenant with few requests finds room beside any flood.
func (c *Conn) hasRoomLocked(request *Request, now time.Time) bool {
	openCount := c.openCounts[request.Tenant]
	if openCount >= c.credit || now.After(c.limitEndsAt) {
		return openCount < c.credit
	}
	isLight := 2*(1+openCount)*len(c.openCounts) <= len(c.calls)
	overshoot := limitOvershoot / (1 + len(request.Body)/MaxInlineBytes)
	return isLight || len(c.calls) < c.limit+(c.limit+overshoot)/(1+openCount)
}

// waitAndUnlock returns once the request has been sent or refused.
func (c *Conn) waitAndUnlock(ctx context.Context, call *Call, request Request) error {
	waiting := &waitingCall{call, request, make(chan error, 1)}
	if len(c.waiting[request.Tenant]) == 0 {
		c.turns = append(c.turns, request.Tenant)
	}
	c.waiting[request.Tenant] = append(c.waiting[request.Tenant], waiting)
	c.mutex.Unlock()
	refusal := ErrNoCredit
	select {
	case err := <-waiting.result:
		return err
	case <-time.After(maxCreditWait):
	case <-ctx.Done():
		refusal = context.Cause(ctx)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.waiting[request.Tenant]
	index := slices.Index(queue, waiting)
	if index < 0 {
		return <-waiting.result
	}
	if c.waiting[request.Tenant] = slices.Delete(queue, index, index+1); len(queue) == 1 {
		delete(c.waiting, request.Tenant)
		c.turns = slices.DeleteFunc(c.turns, func(tenant string) bool { return tenant == request.Tenant })
	}
	return refusal
}

// startWaitingLocked lets the tenants take turns until none has room. A retired stream refuses all their calls.
func (c *Conn) startWaitingLocked(now time.Time) {
	for fullCount := 0; fullCount < len(c.turns); {
		tenant := c.turns[0]
		queue := c.waiting[tenant]
		switch c.turns = c.turns[1:]; {
		case c.isRetired.Load():
			queue[0].result <- errRetired
			queue, fullCount = queue[1:], 0
		case c.hasRoomLocked(&queue[0].request, now):
			c.openCallLocked(queue[0].call, queue[0].request, now)
			queue[0].result <- nil
			queue, fullCount = queue[1:], 0
		default:
			fullCount++
		}
		if len(queue) > 0 {
			c.waiting[tenant], c.turns = queue, append(c.turns, tenant)
		} else {
			delete(c.waiting, tenant)
		}
	}
}
