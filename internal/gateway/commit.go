package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/storageclient"
)

var (
	errNotCertified   = errors.New("the put has no receipts and no stored result")
	errMapsDiffer     = errors.New("the index leader's cluster map differs from the gateway's; check that both reach the root leader")
	errCommitTooLate  = errors.New("the index group did not commit before the deadline; check the load and disks of its voters")
	errSuperseded     = apierror.NewWriteFailure(true, errors.New("this retry was not applied, because an equal write has committed and the key has changed since"))
	errTooManyResults = errors.New("the results of the tenant's recent writes fill its share of the index group's memory; lower its write rate")
	errRangeMoving    = fmt.Errorf("%w; if that lasts, see `certkv status`", indexclient.ErrNotOwned)
)

// pendingWrite is the state that one write carries from attempt to attempt.
type pendingWrite struct {
	indexclient.Commit
	certification      storageclient.Certification // has no upload for a write without receipts
	clientDeadline     clientDeadline
	sourceAbsence      error // a copy's answer to WRITE_STATUS_SOURCE_ABSENT
	firstTimeRequestAt time.Time
}

// commitWrite certifies and commits w, and retries until it has a final result or the time is used up.
func (o *Operation) commitWrite(w *pendingWrite) (*wire.WriteResult, error) {
	for attempt := 0; ; attempt++ {
		startOffset := o.timing.assigned
		err := o.attemptWrite(w)
		if err == nil {
			if o.input != nil && w.Write.Size <= maxSmallPutSize { // The timing of a bulk request's part includes the upload.
				o.gateway.Loop.Pacing.RecordWriteLatency(o.timing.assigned - startOffset)
			}
			return w.Result, w.convertStatus()
		}
		if errors.Is(err, storageclient.ErrFull) && !w.MayHaveApplied {
			return nil, apierror.Errorf(http.StatusServiceUnavailable, "storage_full", "the request did not take effect: %v", err)
		}
		if errors.Is(err, storageclient.ErrTooFewCopies) && !w.MayHaveApplied {
			return nil, err
		}
		if errors.Is(err, errGroupSilent) || !o.waitToRetry(attempt) || o.checkDeadline() != nil {
			return nil, apierror.NewWriteFailure(w.MayHaveApplied, err)
		}
	}
}

// attemptWrite returns nil if w.Result is final, and otherwise the reason for another attempt.
func (o *Operation) attemptWrite(w *pendingWrite) (err error) {
	g := o.gateway
	defer o.timing.endStage(stageIndex)
	for !g.routeWrite(w, o.deadline) {
		if err := o.fetchGroupTime(w); err != nil {
			return err
		}
		o.timing.endStage(stageIndex)
	}
	if w.clientDeadline.refusal == ErrDeadlineRequired { // The next one covers the key, now that its group's time is known.
		w.Result = &wire.WriteResult{Status: wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED}
		return nil
	}
	if w.certification.Upload != nil && w.Write.Receipts == nil && w.Write.DeadlineGroupId != noGroupID {
		w.Write.Receipts, err = g.storage.Certify(o.task, &w.certification, o.deadline)
		if o.timing.endStage(stageStore); err != nil {
			return err
		}
		w.Write.Epoch = w.certification.Epoch
	}
	if err := o.checkDeadline(); err != nil { // This process may have been paused while the group's elapsed time stood still.
		return err
	}
	if err := g.index.Commit(o.task, &w.Commit, o.deadline); err != nil {
		w.MayHaveApplied = w.MayHaveApplied && w.Write.DeadlineGroupId != noGroupID // That attempt could only read a result.
		return err
	}
	if w.Result.Status == wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED && o.cancelUnansweredAttempts(w) {
		return errRangeMoving
	}
	return g.evaluateResult(w)
}

// cancelUnansweredAttempts frees a write whose key has left the group of its fixed deadline, so that it can take a new
// one. See journal/bugs/move-after-election-fails-writes.md.
func (o *Operation) cancelUnansweredAttempts(w *pendingWrite) (isCanceled bool) {
	groupID := w.Write.DeadlineGroupId
	if groupID == w.GroupID || groupID == noGroupID || !o.gateway.Maps.Get().HasFeatureLevel(release.FeatureLevel2) || o.checkDeadline() != nil {
		return false
	}
	cancellation := &indexclient.Commit{
		GroupID: groupID, Write: wire.Write{Key: w.Write.Key, RequestId: w.Write.RequestId, CanceledDeadlineMs: w.Write.DeadlineMs},
	}
	if o.gateway.index.Commit(o.task, cancellation, o.deadline) != nil || cancellation.Result.Status != wire.WriteStatus_WRITE_STATUS_CANCELED {
		return false
	}
	w.MayHaveApplied = false
	return true
}

// routeWrite selects the group of the next attempt. It reports false if that group's time is needed and unknown.
func (g *Gateway) routeWrite(w *pendingWrite, deadline time.Time) (ok bool) {
	current := g.Maps.Get()
	w.GroupID = current.FindIndexGroup(w.Write.Key)
	if w.MayHaveApplied {
		return true
	}
	w.Write.DeadlineGroupId = w.GroupID
	w.Write.DeadlineMs, ok = g.index.ConvertTime(w.GroupID, deadline)
	if current.HasFeatureLevel(release.FeatureLevel2) {
		w.Write.DeadlineRoutesEpoch = cmp.Or(w.clientDeadline.routesEpoch, current.RoutesEpoch)
	}
	w.clientDeadline.limitAttempt(&w.Write)
	return ok
}

func (g *Gateway) evaluateResult(w *pendingWrite) error {
	switch w.Result.Status {
	case wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, wire.WriteStatus_WRITE_STATUS_MAP_BEHIND:
		if w.certification.Upload == nil {
			return nil
		}
		w.Write.Receipts, w.certification.Epoch = nil, min(w.MapEpoch, g.Maps.Get().Epoch)
		return errMapsDiffer
	case wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED:
		if w.clientDeadline.isBinding {
			return nil
		}
		return errCommitTooLate
	case wire.WriteStatus_WRITE_STATUS_STALE_ROUTES:
		w.MayHaveApplied = false
		if w.clientDeadline.refusal != nil {
			return nil
		}
		return errMapsDiffer
	case wire.WriteStatus_WRITE_STATUS_NOT_OWNED:
		return errRangeMoving
	case wire.WriteStatus_WRITE_STATUS_TOO_MANY_RESULTS:
		return errTooManyResults
	default:
		return nil
	}
}

func (w *pendingWrite) convertStatus() error {
	switch status := w.Result.Status; status {
	case wire.WriteStatus_WRITE_STATUS_COMMITTED:
		return nil
	case wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, wire.WriteStatus_WRITE_STATUS_MAP_BEHIND:
		return errNotCertified
	case wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED:
		return apierror.Errorf(http.StatusPreconditionFailed, "precondition_failed", "the key's current version does not satisfy If-Match or If-None-Match")
	case wire.WriteStatus_WRITE_STATUS_FINGERPRINT_MISMATCH:
		return apierror.Errorf(http.StatusUnprocessableEntity, "idempotency_key_reused", "Idempotency-Key was used for a different request on this key")
	case wire.WriteStatus_WRITE_STATUS_TENANT_DELETED:
		return apierror.Errorf(http.StatusUnauthorized, "tenant_deleted", "the tenant was deleted")
	case wire.WriteStatus_WRITE_STATUS_SUPERSEDED:
		return errSuperseded
	case wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT:
		return errors.Join(w.sourceAbsence, apierror.ErrResultStored)
	case wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST:
		return newPastExpiryError(w.Write.ExpiresAtMs / 1000)
	case wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, wire.WriteStatus_WRITE_STATUS_STALE_ROUTES:
		if w.MayHaveApplied {
			return apierror.NewWriteFailure(true, w.clientDeadline.refusal)
		}
		return w.clientDeadline.refusal
	default:
		return apierror.Errorf(http.StatusGatewayTimeout, "outcome_unknown", "the index returned the unknown status %d", status)
	}
}
