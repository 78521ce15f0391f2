package writepath

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/storageclient"
)

var (
	errNoResult       = errors.New("the index has answered a mutation as it answers a result query")
	errMapsDiffer     = errors.New("the index leader's cluster map differs from the gateway's; check that both reach the root leader")
	errCommitTooLate  = errors.New("the index group did not commit before the deadline; check the load and disks of its voters")
	errSuperseded     = apierror.NewWriteFailure(true, errors.New("this retry was not applied, because an equal write has committed and the key has changed since"))
	errTooManyResults = errors.New("the results of the tenant's recent writes fill its share of the index group's memory; lower its write rate")
	errUncheckedPause = errors.New("the leader or its voters have changed since the gateway read their uptimes")
	errDamaged        = errors.New("the command was damaged in the index leader; check that node's memory")
)

// pendingWrite is the state that one write carries from attempt to attempt.
type pendingWrite struct {
	indexclient.Commit
	// mutation is what the client has asked for. The command has it, unless refuse has replaced it.
	mutation           *wire.Mutation
	certification      storageclient.Certification // has no upload for a write without receipts
	increment          *pendingIncrement           // nil for other writes
	atomic             *pendingAtomic              // nil for other writes; mutation is its first one
	clientDeadline     clientDeadline
	sourceAbsence      error // a copy's answer to WRITE_STATUS_SOURCE_ABSENT
	firstTimeRequestAt time.Time
	randomID           [wire.RequestIDSize]byte // the request id, without an Idempotency-Key
	// refusal, unless nil, is the answer if the index has no result of an earlier request with the same Idempotency-Key.
	refusal error
	// mayHaveApplied is set while an attempt without an answer may have committed or may still commit. The write's
	// deadline is then fixed, and its outcome is the group's stored result or unknown. Only recordAttempt changes it.
	mayHaveApplied bool
}

// newPendingWrite returns an empty put. The caller may set another mutation.Kind.
func newPendingWrite() *pendingWrite {
	p := &pendingWrite{}
	p.Clear()
	p.mutation = p.SetMutation(nil, nil)
	return p
}

// getValueSize returns 0 for all but a put and an atomic write.
func (p *pendingWrite) getValueSize() int {
	if p.atomic != nil {
		return p.atomic.requestBytes
	}
	return int(p.mutation.GetPut().GetBody().GetSize())
}

// refuse makes the write's own command ask only for its stored result. refusal is nil for an increment that is admitted.
func (p *pendingWrite) refuse(refusal error) {
	p.refusal, p.certification.Upload = refusal, nil
	p.Mutations, p.ResultQuery = nil, &wire.ResultQuery{Key: p.mutation.Key}
}

// hasIdempotencyKey follows identifyWrite. A computed fingerprint is never 0.
func (p *pendingWrite) hasIdempotencyKey() bool { return p.Identity.Fingerprint != 0 }

// canOnlyReadResult reports whether the attempt's deadline lets no group apply the write.
func (p *pendingWrite) canOnlyReadResult() bool { return p.Deadline.GroupId == noGroupID }

// recordAttempt decides whether the write may have applied. err is that of the attempt's call to the index.
func (p *pendingWrite) recordAttempt(err error, isCanceled bool) {
	switch {
	case err != nil:
		isUnanswered := rpc.Classify(err).Code == rpc.CodeUnknown
		p.mayHaveApplied = p.mayHaveApplied || isUnanswered && !p.canOnlyReadResult()
	case isCanceled, p.Result.Status == wire.WriteStatus_WRITE_STATUS_STALE_ROUTES:
		p.mayHaveApplied = false // The group has no result, and refuses every attempt with the fixed deadline.
	}
}

// commitWrite makes attempts until pending has a final result or the time is used up.
func (w *Writer) commitWrite(pending *pendingWrite) (_ *wire.WriteResult, err error) {
	request := w.request
	if pending.refusal != nil {
		if !pending.hasIdempotencyKey() { // No result is stored for it.
			return nil, pending.refusal
		}
		if err := request.ConfirmValidity(); err != nil { // Only one call may end after the deadline.
			return nil, err
		}
	}
	// The workers of a bulk write share messages without waiting for rounds, and combined increments count as one write.
	isPaced := !request.IsBulkPart() && pending.increment == nil
	if isPaced {
		w.service.Loop.Pacing.CountWrites(1)
	}
	for attempts := request.StartAttempts(inflight.UntilDeadline); attempts.Next(); {
		if attempts.IsRetry() && request.ConfirmValidity() != nil {
			break
		}
		startOffset := request.GetAssignedTime()
		err = w.attemptWrite(pending)
		switch {
		case err == nil:
			if isPaced && pending.getValueSize() <= maxSmallPutSize {
				w.service.Loop.Pacing.RecordWriteLatency(request.GetAssignedTime() - startOffset)
			}
			return pending.Result, pending.convertStatus()
		case errors.Is(err, storageclient.ErrFull) && !pending.mayHaveApplied:
			return nil, apierror.Errorf(apierror.KindUnavailable, "storage_full", "the request did not take effect: %v", err)
		case errors.Is(err, storageclient.ErrTooFewCopies) && !pending.mayHaveApplied:
			return nil, err
		case errors.Is(err, errGroupSilent), errors.Is(err, indexclient.ErrAgeUnknown):
			return nil, apierror.NewWriteFailure(pending.mayHaveApplied, err)
		}
	}
	return nil, apierror.NewWriteFailure(pending.mayHaveApplied, err)
}

// attemptWrite routes, certifies and commits pending once. It returns nil if pending.Result is final, and otherwise the
// reason for another attempt.
func (w *Writer) attemptWrite(pending *pendingWrite) (err error) {
	s, request := w.service, w.request
	defer request.EndStage(inflight.StageIndex)
	for !s.routeWrite(pending, request.Deadline) {
		if err := w.fetchGroupTime(pending); err != nil {
			return err
		}
		request.EndStage(inflight.StageIndex)
	}
	if pending.clientDeadline.state == deadlineUncovered { // The next one covers the key, now that its group's time is known.
		pending.Result = &wire.WriteResult{Status: wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED}
		return nil
	}

	if !pending.clientDeadline.isPresent() {
		s.index.PreparePauseCheck(&pending.Commit)
	}
	if err := w.certifyBodies(pending); err != nil {
		return err
	}

	if !pending.clientDeadline.isPresent() {
		if err := s.index.CheckPauses(request.Task, &pending.Commit, request.GetEarliestArrival(), request.Deadline); err != nil {
			return err
		}
	}
	if err := request.ConfirmValidity(); err != nil { // This process may have been paused while the group's elapsed time stood still.
		return err
	}
	isSent := false
	if pending.isCombinable() {
		if isSent, err = w.commitIncrement(pending); !isSent && err != nil {
			return err
		}
	}
	if !isSent {
		err = s.index.Commit(request.Task, &pending.Commit, request.Deadline)
	}
	isCanceled := err == nil && pending.Result.Status == wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED &&
		w.cancelUnansweredAttempts(pending)
	pending.recordAttempt(err, isCanceled)
	switch {
	case err != nil:
		return err
	case isCanceled:
		return pending.describeRefusal(indexclient.ErrRangeMoving)
	}
	return s.evaluateResult(pending)
}

// certifyBodies sets pending.Receipts, unless the attempt has or needs none.
func (w *Writer) certifyBodies(pending *pendingWrite) (err error) {
	switch {
	case pending.Receipts != nil || pending.canOnlyReadResult():
	case pending.certification.Upload != nil:
		pending.Receipts, err = w.certifyPut(pending.mutation.GetPut(), &pending.certification)
		pending.EndsRound = err == nil && pending.certification.EndsRound
	case pending.atomic != nil && pending.CountPuts() > 0:
		err = w.certifyAtomicPuts(pending)
	}
	return err
}

// certifyPut runs one round of stores, and gives put the epoch and the placement of its receipts.
func (w *Writer) certifyPut(put *wire.Put, certification *storageclient.Certification) ([]*wire.Receipt, error) {
	receipts, err := w.service.storage.Certify(w.request.Task, certification, w.request.Deadline)
	w.request.EndStage(inflight.StageStore)
	if err == nil {
		put.ReceiptEpoch, put.Body.Placement = certification.Epoch, uint32(certification.Placement)
	}
	return receipts, err
}

// discardReceipts makes the next attempt store its bodies again, at epoch or later.
func (p *pendingWrite) discardReceipts(epoch uint64) {
	p.Receipts, p.ReceiptCounts, p.certification.Epoch = nil, nil, epoch
	if p.atomic != nil {
		for index := range p.atomic.puts {
			p.atomic.puts[index].receipts, p.atomic.puts[index].certification.Epoch = nil, epoch
		}
	}
}

// cancelUnansweredAttempts frees a write whose key has left the group of its fixed deadline, so that it can take a new
// one.
func (w *Writer) cancelUnansweredAttempts(pending *pendingWrite) (isCanceled bool) {
	groupID := pending.Deadline.GroupId
	if groupID == pending.GroupID || pending.canOnlyReadResult() || w.request.ConfirmValidity() != nil {
		return false
	}
	cancellation := &indexclient.Commit{GroupID: groupID}
	cancellation.Identity, cancellation.Deadline = &wire.CommandIdentity{RequestId: pending.Identity.RequestId}, pending.Deadline
	cancellation.Cancellation = &wire.Cancellation{Key: pending.mutation.Key}
	err := w.service.index.Commit(w.request.Task, cancellation, w.request.Deadline)
	return err == nil && cancellation.Result.Status == wire.WriteStatus_WRITE_STATUS_CANCELED
}

// routeWrite selects the group of the next attempt. It reports false if that group's time is needed and unknown.
func (s *Service) routeWrite(pending *pendingWrite, deadline time.Time) (ok bool) {
	clusterMap := s.Maps.Get()
	pending.GroupID = clusterMap.FindIndexGroup(pending.mutation.Key)
	if pending.mayHaveApplied {
		return true
	}
	pending.Deadline.GroupId = pending.GroupID
	pending.Deadline.ElapsedMs, ok = s.index.ConvertTime(pending.GroupID, deadline)
	pending.Deadline.RoutesEpoch = cmp.Or(pending.clientDeadline.routesEpoch, clusterMap.RoutesEpoch)
	pending.clientDeadline.limitAttempt(&pending.Command)
	return ok
}

// evaluateResult returns nil for a final result, and otherwise the reason for another attempt.
func (s *Service) evaluateResult(pending *pendingWrite) error {
	switch status := pending.Result.Status; status {
	case wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, wire.WriteStatus_WRITE_STATUS_MAP_BEHIND:
		pending.discardReceipts(min(pending.MapEpoch, s.Maps.Get().Epoch))
		return errMapsDiffer
	case wire.WriteStatus_WRITE_STATUS_VALUE_CHANGED, wire.WriteStatus_WRITE_STATUS_QUERY_REQUIRED, wire.WriteStatus_WRITE_STATUS_NO_RESULT:
		if pending.increment == nil || pending.refusal != nil {
			return nil
		}
		return pending.increment.evaluateConflict(status)
	case wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED:
		if pending.clientDeadline.isBinding {
			return nil
		}
		return errCommitTooLate
	case wire.WriteStatus_WRITE_STATUS_STALE_ROUTES:
		if pending.clientDeadline.isPresent() {
			return nil
		}
		return errMapsDiffer
	case wire.WriteStatus_WRITE_STATUS_NOT_OWNED:
		return pending.describeRefusal(indexclient.ErrRangeMoving)
	case wire.WriteStatus_WRITE_STATUS_TIME_UNCERTAIN:
		return pending.describeRefusal(indexclient.ErrTimeUncertain)
	case wire.WriteStatus_WRITE_STATUS_CHECKSUM_MISMATCH:
		return pending.describeRefusal(errDamaged)
	case wire.WriteStatus_WRITE_STATUS_PAUSE_CHECK_REQUIRED:
		return pending.describeRefusal(errUncheckedPause)
	case wire.WriteStatus_WRITE_STATUS_TOO_MANY_RESULTS:
		return errTooManyResults
	default:
		return nil
	}
}

func (p *pendingWrite) describeRefusal(cause error) error {
	return fmt.Errorf("index group %d: %w; if that lasts, see `certkv status`", p.GroupID, cause)
}

func (p *pendingWrite) convertStatus() error {
	switch status := p.Result.Status; status {
	case wire.WriteStatus_WRITE_STATUS_COMMITTED, wire.WriteStatus_WRITE_STATUS_INCREMENTED:
		return nil
	case wire.WriteStatus_WRITE_STATUS_NOT_AN_INTEGER:
		return errors.Join(errNotAnInteger, apierror.ErrResultStored)
	case wire.WriteStatus_WRITE_STATUS_OVERFLOW:
		return errors.Join(errValueOverflow, apierror.ErrResultStored)
	case wire.WriteStatus_WRITE_STATUS_NO_RESULT:
		return cmp.Or(p.refusal, errNoResult)
	case wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED:
		return apierror.Errorf(apierror.KindConditionFailed, "precondition_failed", "the key's current version does not satisfy If-Match or If-None-Match")
	case wire.WriteStatus_WRITE_STATUS_FINGERPRINT_MISMATCH:
		return apierror.Errorf(apierror.KindKeyReused, "idempotency_key_reused", "Idempotency-Key was used for a different request on this key")
	case wire.WriteStatus_WRITE_STATUS_TENANT_DELETED:
		return apierror.Errorf(apierror.KindUnauthenticated, "tenant_deleted", "the tenant was deleted")
	case wire.WriteStatus_WRITE_STATUS_SUPERSEDED:
		return errSuperseded
	case wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT:
		return errors.Join(p.sourceAbsence, apierror.ErrResultStored)
	case wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST:
		_, expiresAtMs := p.mutation.GetExpiry()
		return newPastExpiryError(expiresAtMs / 1000)
	case wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, wire.WriteStatus_WRITE_STATUS_STALE_ROUTES:
		if p.mayHaveApplied {
			return apierror.NewWriteFailure(true, p.clientDeadline.getError())
		}
		return p.clientDeadline.getError()
	default:
		return apierror.Errorf(apierror.KindOutcomeUnknown, "outcome_unknown", "the index returned the unknown status %d", status)
	}
}
