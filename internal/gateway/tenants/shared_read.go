package tenants

import (
	"context"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Reads are serial, and a pause follows one that callers shared. So a flood of invalid tokens or of names puts a
// fixed load on the root group, and a lone sequential caller is not delayed.
const (
	refreshPause = 10 * time.Millisecond
	namePause    = time.Millisecond
	surveyPause  = 50 * time.Millisecond
)

// sharedRead waits for a read that starts after the call. Concurrent callers share one.
type sharedRead func(task *eventloop.Task, deadline time.Time) error

type readRound struct {
	waiterCount int
	finished    eventloop.Event
	err         error
}

func startSharedReads(base *node.Base, pause time.Duration, read func(context.Context) error) sharedRead {
	var mutex sync.Mutex
	next, requested := &readRound{}, make(chan struct{}, 1)
	base.Go(func(ctx context.Context) {
		for {
			select {
			case <-requested:
			case <-ctx.Done():
				return
			}
			mutex.Lock()
			round := next
			next = &readRound{}
			mutex.Unlock()
			readCtx, cancel := context.WithTimeout(ctx, refreshTimeout)
			round.err = read(readCtx)
			cancel()
			round.finished.Set()
			if round.waiterCount > 1 {
				pace.Sleep(ctx, pause)
			}
		}
	})
	return func(task *eventloop.Task, deadline time.Time) error {
		mutex.Lock()
		round := next
		if round.waiterCount++; round.waiterCount == 1 {
			requested <- struct{}{}
		}
		mutex.Unlock()
		if !round.finished.WaitUntil(task, deadline) {
			return apierror.Unavailablef("the tenant directory was not read from the root group before the request's deadline")
		}
		return round.err
	}
}
