package writepath

import (
	"bytes"
	"crypto/rand"
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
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

// identifyWrite sets the key, the condition, and the request id and deadline under which pending takes effect at most once.
func (w *Writer) identifyWrite(pending *pendingWrite, key []byte, options Options) (err error) {
	if err := limits.ValidateKey(key); err != nil {
		return err
	}
	if err := w.waitForMap(); err != nil {
		return err
	}
	write := &pending.Write
	write.Key, write.Condition = wire.AppendIndexKey(make([]byte, 0, wire.TenantIDSize+len(key)), w.request.Tenant.ID, key), options.Condition
	if pending.clientDeadline, err = w.service.parseClientDeadline(options.Deadline, write.Key); err != nil {
		return err
	}
	if isPossiblyRevived(options.Deadline, w.service.Maps.Get().RoutesEpoch, getRetention(write)) {
		pending.clientDeadline = clientDeadline{refusal: ErrDeadlineExpired}
	}
	pending.clientDeadline.lifetimeMs = getRetention(write).Milliseconds() // The size of a copy is set later, and may differ between its attempts.
	switch size := len(options.IdempotencyKey); {
	case size > limits.MaxIdempotencyKeySize:
		return apierror.Invalidf("idempotency_key_too_long", "Idempotency-Key is %d bytes; the limit is %d", size, limits.MaxIdempotencyKeySize)
	case size == 0:
		w.identifyContent(write, options.Attempt)
		write.RequestId = make([]byte, writeid.Size)
		rand.Read(write.RequestId)
		return nil
	}
	write.RequestId = writeid.ComputeRequestID(write.Key, options.IdempotencyKey)
	write.Fingerprint = describeRequest(write).ComputeFingerprint()
	write.RetentionMs = uint32(getRetention(write).Milliseconds())
	// An SDK's last retry can follow two timeouts of 60 s.
	if options.Attempt != AttemptUnmarked || pending.clientDeadline.refusal != nil && !bytes.HasPrefix(options.IdempotencyKey, []byte(attribute.SingleCallKeyPrefix)) {
		write.RetentionMs = uint32(getRepeatedCallRetention(write).Milliseconds())
	}
	return w.checkUploadDuration(write)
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

// identifyContent lets the index refuse a retry that would undo a later write.
func (w *Writer) identifyContent(write *wire.Write, attempt ClientAttempt) {
	if attempt == AttemptUnmarked || !w.service.Maps.Get().HasFeatureLevel(release.FeatureLevel2) {
		return
	}
	write.ContentId, write.IsClientRetry = describeRequest(write).ComputeContentID(), attempt >= AttemptRetry
	write.IsFirstAttemptAnswered = attempt == AttemptRetryAfterAnswer
}

// describeRequest requires that write has only what the client has sent.
func describeRequest(write *wire.Write) *writeid.Request {
	request := &writeid.Request{
		IndexKey: write.Key, Hash: write.Hash, ValueSize: write.Size, ContentType: write.ContentType, Metadata: write.Metadata,
		TTLMs: write.TtlMs, ExpiresAtMs: write.ExpiresAtMs, IsExpiryUpdate: write.IsRenewal,
	}
	if condition := write.Condition; condition != nil {
		request.Condition = &writeid.Condition{
			MustExist: condition.MustExist, MustNotExist: condition.MustNotExist,
			MatchVersions: condition.MatchVersions, ExcludeVersions: condition.ExcludeVersions,
		}
	}
	return request
}

// checkUploadDuration refuses a write that may be a repeat whose first result has expired during its upload.
func (w *Writer) checkUploadDuration(write *wire.Write) error {
	limit := retentionMargin + limits.GetUploadTimeout(int(write.Size))
	if duration := w.request.Deadline.Sub(w.request.StartedAt) - limits.AnswerTimeout; write.RetentionMs > 0 && duration > limit {
		return apierror.Errorf(apierror.KindUnavailable, "upload_timeout",
			"the request took %s to arrive; with an Idempotency-Key the limit for its size is %s", duration.Round(time.Second), limit.Round(time.Second))
	}
	return nil
}

// getRetention lets a repeat that starts at the end of idempotencyWindow send its headers, upload and commit.
func getRetention(write *wire.Write) time.Duration {
	return idempotencyWindow + retentionMargin + limits.GetUploadTimeout(int(write.Size)) + limits.AnswerTimeout
}
