package writepath

import (
	"bytes"
	"crypto/rand"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/writeid"
)

const (
	idempotencyWindow = 60 * time.Second
	retentionMargin   = 10 * time.Second
)

// identifyWrite is identifyCommand for a write of one key.
func (w *Writer) identifyWrite(pending *pendingWrite, key []byte, options Options) error {
	pending.mutation.Key = wire.AppendIndexKey(make([]byte, 0, wire.TenantIDSize+len(key)), w.request.Tenant.ID, key)
	pending.mutation.Condition = options.Condition
	return w.identifyCommand(pending, options)
}

// identifyCommand sets the request id and the deadline under which pending takes effect at most once.
func (w *Writer) identifyCommand(pending *pendingWrite, options Options) (err error) {
	if err := w.request.ConfirmValidity(); err != nil {
		return err
	}
	if err := w.waitForMap(); err != nil {
		return err
	}
	mutation, identity, valueSize := pending.mutation, pending.Identity, pending.getValueSize()
	if pending.clientDeadline, err = w.service.parseClientDeadline(options.Deadline, mutation.Key); err != nil {
		return err
	}
	isRepeatable := len(options.IdempotencyKey) > 0 && !bytes.HasPrefix(options.IdempotencyKey, []byte(attribute.SingleCallKeyPrefix))
	// The size of a copy is set later, and may differ between its attempts.
	pending.clientDeadline.setLifetime(options.Deadline, valueSize, isRepeatable)
	switch size := len(options.IdempotencyKey); {
	case size > limits.MaxIdempotencyKeySize:
		return apierror.Invalidf("idempotency_key_too_long", "Idempotency-Key is %d bytes; the limit is %d", size, limits.MaxIdempotencyKeySize)
	case size == 0:
		w.identifyContent(pending, options.Attempt)
		identity.RequestId = pending.randomID[:]
		rand.Read(identity.RequestId)
		return nil
	}
	described := pending.describeRequest()
	identity.RequestId = writeid.ComputeRequestID(described.IndexKey, options.IdempotencyKey)
	identity.Fingerprint = described.ComputeFingerprint()
	identity.RetentionMs = uint32(getRetention(valueSize).Milliseconds())
	// An SDK's last retry can follow two timeouts of 60 s.
	if options.Attempt != AttemptUnmarked || pending.clientDeadline.isPresent() && isRepeatable {
		identity.RetentionMs = uint32(getRepeatedCallRetention(valueSize).Milliseconds())
	}
	return w.checkUploadDuration(valueSize)
}

// waitForMap is needed because tokens can arrive before the first map, whose feature level selects the guards against
// a repeated write.
func (w *Writer) waitForMap() error {
	for attempts := w.request.StartAttempts(inflight.UntilDeadline); attempts.Next(); {
		if w.service.Maps.Get().Epoch > 0 {
			return nil
		}
	}
	return apierror.Unavailablef("the gateway has no cluster map yet")
}

// identifyContent lets the index refuse a retry that would undo a later write. Only the Workers KV SDKs rely on it,
// and they send neither increments nor atomic writes.
func (w *Writer) identifyContent(pending *pendingWrite, attempt ClientAttempt) {
	if attempt == AttemptUnmarked || pending.increment != nil || pending.atomic != nil {
		return
	}
	identity := pending.Identity
	identity.ContentId, identity.IsClientRetry = pending.describeRequest().ComputeContentID(), attempt >= AttemptRetry
	identity.IsFirstAttemptAnswered = attempt == AttemptRetryAfterAnswer
}

// describeRequest requires that the write has only what the client has sent.
func (p *pendingWrite) describeRequest() *writeid.Request {
	switch {
	case p.increment != nil:
		return p.increment.describeRequest(p.mutation.Key)
	case p.atomic != nil:
		return p.atomic.describeRequest()
	}
	return describeMutation(p.mutation)
}

func describeMutation(mutation *wire.Mutation) *writeid.Request {
	put := mutation.GetPut()
	request := &writeid.Request{
		IndexKey: mutation.Key, Hash: put.GetBody().GetHash(), ValueSize: put.GetBody().GetSize(),
		ContentType: put.GetContentType(), Metadata: put.GetMetadata(), IsExpiryUpdate: mutation.GetExpiryUpdate() != nil,
		IsCheck: mutation.GetCheck() != nil,
	}
	request.TTLMs, request.ExpiresAtMs = mutation.GetExpiry()
	if condition := mutation.Condition; condition != nil {
		request.Condition = &writeid.Condition{
			MustExist: condition.MustExist, MustNotExist: condition.MustNotExist,
			MatchVersions: condition.MatchVersions, ExcludeVersions: condition.ExcludeVersions,
		}
	}
	return request
}

// checkUploadDuration refuses a write that may be a repeat whose first result has expired during its upload.
func (w *Writer) checkUploadDuration(valueSize int) error {
	limit := retentionMargin + limits.GetUploadTimeout(valueSize)
	if duration := w.request.ArrivedAt.Sub(w.request.StartedAt); duration > limit {
		return apierror.Errorf(apierror.KindUnavailable, "upload_timeout",
			"the request took %s to arrive; with an Idempotency-Key the limit for its size is %s", duration.Round(time.Second), limit.Round(time.Second))
	}
	return nil
}

// getRetention lets a repeat that starts at the end of idempotencyWindow send its headers, upload and commit.
func getRetention(valueSize int) time.Duration {
	return idempotencyWindow + retentionMargin + limits.GetUploadTimeout(valueSize) + limits.AnswerTimeout
}
