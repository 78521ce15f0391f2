// Package tenants authenticates tokens and resolves names, with a gateway's copy of the tenant directory.
package tenants

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// maxConfirmationAge leaves slack below the 5 s within which a revocation takes effect.
	maxConfirmationAge   = 4 * time.Second
	confirmationInterval = time.Second
	confirmationTimeout  = 2 * time.Second
	// A survey that has not finished after this long is joined by a read from the root group.
	rootReadDelay = 100 * time.Millisecond
	// maxFailureAge covers the time from the start of one failed confirmation to the end of the next.
	maxFailureAge = 2*confirmationTimeout + confirmationInterval
	// maxControlSilence is how long a gateway may miss a revocation that was committed but not acknowledged.
	maxControlSilence = 60 * time.Second

	refreshTimeout     = 3 * time.Second
	refreshAttemptTime = time.Second
)

var errUnconfirmed = apierror.Unavailablef("too few control nodes have answered within %s, so the gateway may have missed a revocation; "+
	"try another gateway, or see `certkv status`", maxConfirmationAge)

// Directory is the gateway's copy of the tenant directory, and the evidence that it is current.
//
// A gateway cannot distinguish a root group without a quorum from one that revokes tokens beyond a partition.
// So a revocation is acknowledged only once a majority of every index group has it, and a majority of any
// one group can confirm the copy in place of the root group.
type Directory struct {
	router  *routing.Router
	tenants *clustermap.Tenants
	// verifiedTokens has scoped tokens by their own hashes.
	verifiedTokens *otter.Cache[clustermap.TokenHash, *ScopedToken]

	refreshTenants sharedRead // of readFromRoot
	confirmNames   sharedRead // of readDeletions
	surveyNodes    sharedRead // of confirmVersion

	confirmedAt       latestTime // tenants has every revocation that was acknowledged before then
	majorityContactAt latestTime // the root group, or at least half of the index groups, answered
	nodeContactAt     latestTime // some control node answered
	failedAt          latestTime // the start of the last attempt that confirmed nothing
}

// latestTime is a time that only advances. It is safe for concurrent use.
type latestTime struct{ value atomic.Pointer[time.Time] }

func (l *latestTime) advance(instant time.Time) {
	for {
		if previous := l.value.Load(); previous != nil && previous.After(instant) || l.value.CompareAndSwap(previous, &instant) {
			return
		}
	}
}

func (l *latestTime) isWithin(maxAge time.Duration, now time.Time) bool {
	instant := l.value.Load()
	return instant != nil && now.Sub(*instant) <= maxAge
}

// isRecent is isWithin for an instant that a pause of the machine would make older than the monotonic clock shows.
func (d *Directory) isRecent(latest *latestTime, maxAge time.Duration, now time.Time) bool {
	return latest.isWithin(maxAge, now) && !d.router.Pauses.WasDetectedSince(*latest.value.Load())
}

// Start returns a directory that follows the root group until base is closed.
func Start(base *node.Base) *Directory {
	d := &Directory{router: base.Router, tenants: clustermap.NewTenants()}
	d.verifiedTokens = otter.Must(&otter.Options[clustermap.TokenHash, *ScopedToken]{MaximumSize: maxVerifiedTokenCount})
	_, firstVersion := d.tenants.Watch()
	base.Go(func(ctx context.Context) {
		base.Router.FollowTenants(ctx, base.Logger, d.tenants, func() { d.nodeContactAt.advance(time.Now()) })
	})
	base.Go(func(ctx context.Context) {
		select {
		case <-firstVersion: // Until then, every surveyed node would send the whole directory.
			d.confirmContinually(ctx)
		case <-ctx.Done():
		}
	})
	d.refreshTenants = startSharedReads(base, refreshPause, d.readFromRoot)
	d.confirmNames = startSharedReads(base, namePause, d.readDeletions)
	d.surveyNodes = startSharedReads(base, surveyPause, func(ctx context.Context) error {
		d.confirmVersion(ctx, time.Now())
		return nil
	})
	return d
}

// readFromRoot brings the directory up to date with a linearizable read.
func (d *Directory) readFromRoot(ctx context.Context) error {
	start := time.Now()
	version, _ := d.tenants.Watch()
	request := &wire.WatchTenantsRequest{KnownVersion: version, IsLinearizable: true}
	response, err := routing.CallLeader(ctx, d.router, clustermap.RootGroupID, wire.WatchTenants, request, refreshAttemptTime)
	if err == nil {
		err = d.applyResponse(response)
	}
	if err != nil {
		return apierror.Unavailablef("the tenant directory cannot be read from the root group: %v", err)
	}
	d.majorityContactAt.advance(start)
	d.confirmedAt.advance(start)
	return nil
}

func (d *Directory) applyResponse(response *wire.WatchTenantsResponse) error {
	d.nodeContactAt.advance(time.Now())
	if response.Delta == nil {
		return nil
	}
	return d.tenants.Apply(response.Delta)
}

func (d *Directory) confirmContinually(ctx context.Context) {
	for ctx.Err() == nil {
		start := time.Now()
		d.confirmVersion(ctx, start)
		if !d.confirmedAt.isWithin(0, start) {
			d.failedAt.advance(start)
		}
		pace.Sleep(ctx, confirmationInterval-time.Since(start))
	}
}

// confirmVersion returns once half of the index groups or the root group have answered, or after confirmationTimeout.
func (d *Directory) confirmVersion(ctx context.Context, start time.Time) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	rootRead := time.AfterFunc(rootReadDelay, func() {
		if d.readFromRoot(ctx) == nil {
			cancel()
		}
	})
	defer rootRead.Stop()
	for confirmedCount, groupCount := range d.router.ConfirmTenants(ctx, d.tenants, d.applyResponse) {
		if d.recordSurvey(start, confirmedCount, groupCount) {
			return
		}
	}
	<-ctx.Done() // A map without index groups leaves only the root group.
}

// recordSurvey notes that a majority of answeredCount groups has answered since start, and reports whether more can add nothing.
func (d *Directory) recordSurvey(start time.Time, answeredCount, groupCount int) (isComplete bool) {
	if answeredCount == 0 {
		return false
	}
	isComplete = 2*answeredCount >= groupCount
	if isComplete {
		d.majorityContactAt.advance(start)
	}
	// The last confirmation must also expire within maxControlSilence.
	if d.isRecent(&d.majorityContactAt, maxControlSilence-maxConfirmationAge, start) {
		d.confirmedAt.advance(start)
	}
	return isComplete
}

func (d *Directory) isConfirmed(now time.Time) bool {
	return d.isRecent(&d.confirmedAt, maxConfirmationAge, now)
}

// GetConfirmationEnd returns the time until which a token that the directory has after the call may be accepted.
func (d *Directory) GetConfirmationEnd() time.Time {
	confirmedAt := d.confirmedAt.value.Load()
	if confirmedAt == nil || d.router.Pauses.WasDetectedSince(*confirmedAt) {
		return time.Now()
	}
	return confirmedAt.Add(maxConfirmationAge)
}

// waitForConfirmation returns nil once the directory is current enough for a request that arrived at now.
// It waits only if no attempt has just failed, as after a start or a pause of this process.
func (d *Directory) waitForConfirmation(task *eventloop.Task, now time.Time) error {
	const pollInterval = 5 * time.Millisecond
	for !d.isConfirmed(now) {
		if d.failedAt.isWithin(maxFailureAge, now) || time.Since(now) > confirmationTimeout+confirmationInterval {
			return errUnconfirmed
		}
		task.Sleep(pollInterval)
	}
	return nil
}

// CheckContact returns nil while the gateway accepts tenants' tokens, so that a load balancer avoids one that refuses them all.
func (d *Directory) CheckContact(now time.Time) error {
	if !d.isConfirmed(now) {
		return errUnconfirmed
	}
	return nil
}

// Refresh returns once GetTenants reflects every change that was acknowledged before the call.
func (d *Directory) Refresh(task *eventloop.Task, deadline time.Time) error {
	return d.refreshTenants(task, deadline)
}

// GetTenants returns the copy, which may be out of date.
func (d *Directory) GetTenants() *clustermap.Tenants { return d.tenants }
