package watch

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// A busy group commits about this often, so a call that waited in the leader would be answered no less often.
	pollInterval  = 8 * time.Millisecond
	retryInterval = 50 * time.Millisecond
	pollTimeout   = 5 * time.Second
	// A poller outlasts its last watcher, because the start of one makes its watchers read twice.
	maxIdlePollCount = 500
)

// poller follows all changes of one group. Its fields need the hub's mutex.
type poller struct {
	hub      *Hub
	groupID  uint32
	timer    *eventloop.Timer
	watchers watcherSet
	// position is nil until the first response. No current watcher has missed a change before it.
	position      *wire.ChangePosition
	idlePollCount int
}

// requirePoller requires the mutex.
func (h *Hub) requirePoller(groupID uint32) *poller {
	p := h.pollers[groupID]
	if p == nil {
		p = &poller{hub: h, groupID: groupID, watchers: watcherSet{}}
		h.pollers[groupID], p.timer = p, h.loop.NewTimer(p.startPoll)
		p.timer.Set(time.Now())
	}
	p.idlePollCount = 0
	return p
}

func (p *poller) startPoll() {
	request := p.buildRequest()
	if request == nil {
		return
	}
	startedAt := time.Now()
	p.hub.index.StartListChanges(request, startedAt.Add(pollTimeout), func(response *wire.ListChangesResponse, err error) {
		if err != nil {
			p.timer.Set(time.Now().Add(retryInterval))
			return
		}
		for _, w := range p.applyResponse(response) {
			w.notify()
		}
		if response.HasMore {
			p.timer.Set(time.Now())
		} else {
			p.timer.Set(startedAt.Add(pollInterval))
		}
	})
}

// buildRequest returns nil once it has removed an idle poller.
func (p *poller) buildRequest() *wire.ListChangesRequest {
	p.hub.mutex.Lock()
	defer p.hub.mutex.Unlock()
	if len(p.watchers) == 0 {
		if p.idlePollCount++; p.idlePollCount > maxIdlePollCount {
			delete(p.hub.pollers, p.groupID)
			return nil
		}
	}
	return &wire.ListChangesRequest{GroupId: p.groupID, Span: &wire.Span{}, After: p.position, AllowsStale: true}
}

// applyResponse returns the watchers that it has ended.
func (p *poller) applyResponse(response *wire.ListChangesResponse) (ended []*Watcher) {
	p.hub.mutex.Lock()
	defer p.hub.mutex.Unlock()
	for _, change := range response.Changes {
		ended = p.hub.endWatchersOf(ended, change.Key)
	}
	if hasGap, moved := p.position == nil || response.IsExpired, keyspan.Set(response.MovedSpans); hasGap || len(moved) > 0 {
		for w := range p.watchers {
			if hasGap || moved.Overlaps(w.keys.GetSpan()) {
				p.hub.endWatcher(w)
				ended = append(ended, w)
			}
		}
	}
	p.position = response.Position
	return ended
}
