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

// commit is one attempt to have an index group apply a write.
type commit struct {
	groupID  uint32
	write    *wire.Write
	deadline time.Time

	result   *wire.WriteResult
	mapEpoch uint64
	finished chan error
}

// writeAttempts is the state that one write carries from attempt to attempt.
type writeAttempts struct {
	commit
	certification *certification // nil for a write without receipts
	// mayHaveApplied is set by an attempt that got no answer. From then on the write's deadline is
	// fixed, and its outcome is the group's stored result or unknown.
	mayHaveApplied bool
}

// commitWrite certifies and commits write, and retries until it has a final result or the time is used up.
func (o *Operation) commitWrite(write *wire.Write, c *certification) (*wire.WriteResult, error) {
	attempts := &writeAttempts{commit: commit{write: write, deadline: o.deadline, finished: make(chan error, 1)}, certification: c}
	for attempt := 0; ; attempt++ {
		retryErr := o.gateway.attemptWrite(attempts)
		if retryErr == nil {
			return attempts.result, convertWriteStatus(attempts.result.Status, write)
		}
		if !o.waitToRetry(attempt) {
			return nil, newWriteFailure(attempts.mayHaveApplied, retryErr)
		}
	}
}

// attemptWrite returns nil if a.result is final, and otherwise the reason for another attempt.
func (g *Gateway) attemptWrite(a *writeAttempts) (err error) {
	write := a.write
	if a.certification != nil && write.Receipts == nil {
		if write.Receipts, err = g.collectReceipts(a.certification, a.deadline); err != nil {
			return err
		}
		write.Epoch = a.certification.epoch
	}
	a.groupID = g.Maps.Get().FindIndexGroup(write.Key)
	if !a.mayHaveApplied {
		if write.DeadlineMs, err = g.leaders.convertToGroupTime(a.groupID, a.deadline); err != nil {
			return err
		}
	}
	g.commits.add(&a.commit)
	if err := <-a.finished; err != nil {
		a.mayHaveApplied = a.mayHaveApplied || rpc.Classify(err).Code == rpc.CodeUnknown
		return err
	}
	switch a.result.Status {
	case wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, wire.WriteStatus_WRITE_STATUS_MAP_BEHIND:
		if a.certification == nil {
			return nil
		}
		write.Receipts, a.certification.epoch = nil, min(a.mapEpoch, g.Maps.Get().Epoch)
	case wire.WriteStatus_WRITE_STATUS_NOT_OWNED, wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED:
	default:
		return nil
	}
	return errors.New(a.result.Status.String())
}

func convertWriteStatus(status wire.WriteStatus, write *wire.Write) error {
	switch status {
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
		return Invalidf("expires_at_invalid", "expires_at is %d; expected Unix seconds in the future", write.ExpiresAtMs/1000)
	default:
		return Errorf(http.StatusGatewayTimeout, "outcome_unknown", "the index returned the unknown status %d", status)
	}
}

func (g *Gateway) sendCommits(commits []*commit) {
	describe := func(item *commit) (uint32, int) { return item.groupID, 1 }
	splitBatch(commits, maxWritesPerRequest, describe, func(groupID uint32, items []*commit) {
		request, deadline := &wire.CommitRequest{GroupId: groupID, Writes: make([]*wire.Write, len(items))}, items[0].deadline
		for index, item := range items {
			request.Writes[index] = item.write
			if item.deadline.Before(deadline) {
				deadline = item.deadline
			}
		}
		startLeaderCall(g.leaders, groupID, g.Router.GetLeader(groupID), wire.Commit, request, deadline, func(response *wire.CommitResponse, err error) {
			if err == nil && len(response.Results) != len(items) {
				err = rpc.Errorf(rpc.CodeUnknown, "group %d returned %d results for %d writes", groupID, len(response.Results), len(items))
			}
			g.leaders.recordGroupTime(groupID, response.GetTimeMs())
			for index, item := range items {
				if err == nil {
					item.result, item.mapEpoch = response.Results[index], response.MapEpoch
				}
				item.finished <- err
			}
		})
	})
}
