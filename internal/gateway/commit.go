package gateway

import (
	"errors"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const maxWritesPerRequest = 512

var errNotCertified = errors.New("the put has no receipts and no stored result")

// pendingWrite is the state that one write carries from attempt to attempt. An attempt runs in the
// callbacks of its calls, and owns the state from startAttempt until it ends.
type pendingWrite struct {
	write          wire.Write
	certification  certification
	deadline       time.Time
	clientDeadline clientDeadline
	// mayHaveApplied is set by an attempt that got no answer. From then on the write's deadline is
	// fixed, and its outcome is the group's stored result or unknown.
	mayHaveApplied bool

	groupID  uint32
	result   *wire.WriteResult
	mapEpoch uint64
	err      error
	// The end of an attempt is reported to prefetch if that is set, and otherwise to finished.
	prefetch *Prefetch
	finished chan struct{}
}

// commitWrite certifies and commits w, and retries until it has a final result or the time is used up.
func (o *Operation) commitWrite(w *pendingWrite) (*wire.WriteResult, error) {
	o.gateway.runAttempt(w)
	return o.finishWrite(w)
}

// finishWrite continues commitWrite after the first attempt.
func (o *Operation) finishWrite(w *pendingWrite) (*wire.WriteResult, error) {
	for attempt := 0; ; attempt++ {
		retryErr := o.gateway.evaluateAttempt(w)
		if retryErr == nil {
			return w.result, w.convertStatus()
		}
		o.announceWait()
		if !o.waitToRetry(attempt) {
			return nil, newWriteFailure(w.mayHaveApplied, retryErr)
		}
		o.gateway.runAttempt(w)
	}
}

func (g *Gateway) runAttempt(w *pendingWrite) {
	for !g.routeWrite(w) {
		if w.err = g.leaders.fetchGroupTime(w.groupID, w.deadline); w.err != nil {
			return
		}
	}
	if w.clientDeadline.refusal == ErrDeadlineRequired { // The next one covers the key, now that its group's time is known.
		w.result = &wire.WriteResult{Status: wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED}
		w.err = nil
		return
	}
	w.prefetch, w.finished = nil, make(chan struct{}, 1)
	g.startAttempt(w)
	<-w.finished
}

// routeWrite selects the group of the next attempt. It reports false if that group's time is needed and unknown.
func (g *Gateway) routeWrite(w *pendingWrite) (ok bool) {
	w.groupID = g.Maps.Get().FindIndexGroup(w.write.Key)
	if w.mayHaveApplied {
		return true
	}
	w.write.DeadlineGroupId = w.groupID
	w.write.DeadlineMs, ok = g.leaders.convertToElapsedTime(w.groupID, w.deadline)
	w.clientDeadline.limitAttempt(&w.write)
	return ok
}

// startAttempt follows routeWrite, and does not block.
func (g *Gateway) startAttempt(w *pendingWrite) {
	if w.certification.upload != nil && w.write.Receipts == nil && w.write.DeadlineGroupId != noGroupID {
		g.startStoreRound(w)
	} else {
		g.commits.add(w)
	}
}

// failAttempt ends an attempt that has not reached the index.
func (w *pendingWrite) failAttempt(err error) {
	w.err = err
	endAttempts([]*pendingWrite{w})
}

func endAttempts(writes []*pendingWrite) {
	var prefetches []*Prefetch
	for _, w := range writes {
		if w.prefetch != nil {
			prefetches = append(prefetches, w.prefetch)
		} else {
			w.finished <- struct{}{}
		}
	}
	if len(prefetches) > 0 {
		prefetches[0].onFinished(prefetches)
	}
}

// evaluateAttempt returns nil if w.result is final, and otherwise the reason for another attempt.
func (g *Gateway) evaluateAttempt(w *pendingWrite) error {
	if w.err != nil {
		return w.err
	}
	switch w.result.Status {
	case wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, wire.WriteStatus_WRITE_STATUS_MAP_BEHIND:
		if w.certification.upload == nil {
			return nil
		}
		w.write.Receipts, w.certification.epoch = nil, min(w.mapEpoch, g.Maps.Get().Epoch)
	case wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED:
		if w.clientDeadline.isBinding {
			return nil
		}
	case wire.WriteStatus_WRITE_STATUS_NOT_OWNED:
	default:
		return nil
	}
	return errors.New(w.result.Status.String())
}

func (w *pendingWrite) convertStatus() error {
	switch status := w.result.Status; status {
	case wire.WriteStatus_WRITE_STATUS_COMMITTED:
		return nil
	case wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, wire.WriteStatus_WRITE_STATUS_MAP_BEHIND:
		return errNotCertified
	case wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED:
		return Errorf(http.StatusPreconditionFailed, "precondition_failed", "the key's current version does not satisfy If-Match or If-None-Match")
	case wire.WriteStatus_WRITE_STATUS_FINGERPRINT_MISMATCH:
		return Errorf(http.StatusUnprocessableEntity, "idempotency_key_reused", "Idempotency-Key was used for a different request on this key")
	case wire.WriteStatus_WRITE_STATUS_TENANT_DELETED:
		return Errorf(http.StatusUnauthorized, "tenant_deleted", "the tenant was deleted")
	case wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST:
		return newPastExpiryError(w.write.ExpiresAtMs / 1000)
	case wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED:
		if w.mayHaveApplied {
			return newWriteFailure(true, w.clientDeadline.refusal)
		}
		return w.clientDeadline.refusal
	default:
		return Errorf(http.StatusGatewayTimeout, "outcome_unknown", "the index returned the unknown status %d", status)
	}
}

func (g *Gateway) sendCommits(commits []*pendingWrite) {
	describe := func(item *pendingWrite) (uint32, int) { return item.groupID, 1 }
	splitBatch(commits, maxWritesPerRequest, describe, func(groupID uint32, items []*pendingWrite) {
		request, deadline := &wire.CommitRequest{GroupId: groupID, Writes: make([]*wire.Write, len(items))}, items[0].deadline
		for index, item := range items {
			request.Writes[index] = &item.write
			if item.deadline.Before(deadline) {
				deadline = item.deadline
			}
		}
		startLeaderCall(g.leaders, groupID, g.Router.GetLeader(groupID), wire.Commit, request, deadline, func(response *wire.CommitResponse, err error) {
			if err == nil && len(response.Results) != len(items) {
				err = rpc.Errorf(rpc.CodeUnknown, "group %d returned %d results for %d writes", groupID, len(response.Results), len(items))
			}
			g.leaders.recordGroupTime(groupID, response)
			for index, item := range items {
				item.err = err
				if err == nil {
					item.result, item.mapEpoch = response.Results[index], response.MapEpoch
				} else if rpc.Classify(err).Code == rpc.CodeUnknown {
					item.mayHaveApplied = true
				}
			}
			endAttempts(items)
		})
	})
}
