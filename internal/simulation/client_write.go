package simulation

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

const maxClientAttemptCount = 3

// executeWrite repeats an idempotent write as the Go client does: at any gateway, with one Idempotency-Key and deadline.
func (c *clientProcess) executeWrite(o *operation, condition *wire.Condition) {
	tenantID, _ := wire.SplitIndexKey(o.key)
	options, attemptCount, mayHaveApplied := writepath.Options{Condition: condition}, 1, false
	if o.isIdempotent {
		options.IdempotencyKey, attemptCount = o.encodeID(), maxClientAttemptCount
	}
	for range attemptCount {
		if o.isIdempotent && !mayHaveApplied {
			if options.Deadline = c.writeDeadlines[tenantID]; options.Deadline == nil {
				options.Deadline = []byte("none")
			}
		}
		switch result := c.attemptWrite(o, options); result {
		case outcomeUnknown:
			c.recordEvent("write attempt unanswered", "operation", o.id)
			mayHaveApplied = true
		case outcomeRefused:
		default:
			c.finishOperation(o, result)
			return
		}
		if !c.history.isLoadEnabled { // settleTime allows for one attempt.
			break
		}
	}
	if !mayHaveApplied {
		c.finishOperation(o, outcomeRefused)
	}
}

func (c *clientProcess) attemptWrite(o *operation, options writepath.Options) outcome {
	tenantID, _ := wire.SplitIndexKey(o.key)
	timeout := requestTimeout
	if o.isIdempotent {
		timeout = c.drawTimeout()
	}
	var result *wire.WriteResult
	err := c.sendRequest(o.key, timeout, func(core *gateway.Gateway, request *gateway.Operation, key []byte) (err error) {
		result, err = o.callGateway(request, key, options)
		c.writeDeadlines[tenantID] = core.IssueDeadline(tenantID)
		return err
	})
	failure := &apierror.Error{}
	switch errors.As(err, &failure); {
	case err == nil:
		if result != nil {
			c.observeVersion(o, result.Version, result.ExpiresAtMs)
			c.cutPowerOfMembersIfDue(o)
		}
		return outcomeSucceeded
	case errors.Is(err, errNoResponse) || failure.Kind == apierror.KindOutcomeUnknown:
		return outcomeUnknown
	case failure.Kind == apierror.KindConditionFailed || o.kind == kindExpiryUpdate && errors.Is(err, apierror.ErrNotFound):
		return outcomeConditionFailed
	case failure.Kind == apierror.KindInvalid || failure.Kind == apierror.KindKeyReused || strings.HasPrefix(failure.Code, "value_"):
		c.reportViolation(NoInternalFailure, "%s was refused as invalid: %v", o, err)
	}
	c.recordEvent("write attempt refused "+failure.Code, "operation", o.id, "error", err)
	return outcomeRefused
}

func (o *operation) encodeID() []byte { return strconv.AppendInt(nil, int64(o.id), 10) }

func (o *operation) callGateway(request *gateway.Operation, key []byte, options writepath.Options) (*wire.WriteResult, error) {
	attributes := writepath.Attributes{Metadata: o.encodeID(), TTLSeconds: int64(o.ttl / time.Second)}
	writer, err := request.OpenWriter(inflight.ActionWrite)
	requireNoError(err)
	switch {
	case o.atomicWrite != nil:
		return nil, o.atomicWrite.sendWrite(writer, options)
	case o.counter != nil:
		return nil, o.counter.sendIncrement(o, writer, key, options)
	case o.kind == kindDelete:
		return nil, writer.Delete(key, options)
	case o.kind == kindExpiryUpdate:
		return writer.UpdateExpiry(key, writepath.Attributes{ExpiresAt: firstUpdatedExpiry + int64(o.id)}, options)
	case o.sourceKey != nil:
		return writer.Copy(key, writepath.CopySource{Key: o.sourceKey[wire.TenantIDSize:]}, attributes, options)
	case o.sourceTimeMs != 0:
		return writer.Copy(key, writepath.CopySource{Key: key, AsOfMs: o.sourceTimeMs}, attributes, options)
	case o.isByHash:
		return writer.Copy(key, writepath.CopySource{Hash: o.hash}, attributes, options)
	default:
		return writer.Put(key, writer.NewUpload(o.value), attributes, options)
	}
}
