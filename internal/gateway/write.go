package gateway

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/writeid"
)

const (
	idempotencyWindow = 60 * time.Second
	retentionMargin   = 10 * time.Second
	// A larger value is cached only once it is read, so that bulk uploads do not churn the cache.
	maxWriteThroughBytes = bodycache.MaxWholeSize
)

// Attributes are stored with a value. A put replaces all of them.
type Attributes struct {
	ContentType string
	Metadata    []byte // JSON, or empty
	// At most one of these is not 0.
	TTLSeconds int64
	ExpiresAt  int64 // Unix seconds
}

func (a *Attributes) fillWrite(write *wire.Write, hash []byte, size int) {
	write.Hash, write.Size, write.ContentType, write.Metadata = hash, uint32(size), a.ContentType, bytes.Clone(a.Metadata)
	write.TtlMs, write.ExpiresAtMs = a.TTLSeconds*1000, a.ExpiresAt*1000
}

// removeNullMetadata reports whether the metadata was null, which means none. It follows identifyWrite, so that
// the fingerprint equals that of release 77eb4b2.
func removeNullMetadata(write *wire.Write) bool {
	isNull := string(write.Metadata) == "null"
	if isNull {
		write.Metadata = nil
	}
	return isNull
}

// WriteOptions apply to puts and deletes.
type WriteOptions struct {
	Condition      *wire.Condition
	IdempotencyKey []byte
	// Deadline is a result of IssueDeadline, "none" to get ErrDeadlineRequired, or empty.
	Deadline []byte
	// With an IdempotencyKey, Attempt only extends the retention of the result.
	Attempt ClientAttempt
}

// ClientAttempt is what a client says about its earlier attempts of a write.
type ClientAttempt int

// The values of ClientAttempt.
const (
	AttemptUnmarked ClientAttempt = iota
	AttemptFirst
	AttemptRetry
	// AttemptRetryAfterAnswer is a retry whose first attempt this gateway has answered.
	AttemptRetryAfterAnswer
)

// ConvertExpiry returns an expiry time in Unix seconds, rounded up so that the key is absent from then on.
// A TTL can end after MaxExpirySeconds, but a restore or an import must be able to put the result again.
func ConvertExpiry(expiresAtMs int64) int64 { return min((expiresAtMs+999)/1000, MaxExpirySeconds) }

// Put stores upload, and returns once its head is committed.
func (o *Operation) Put(key []byte, upload *Upload, attributes Attributes, options WriteOptions) (*wire.WriteResult, error) {
	// The slowest storage node may use the value after the response, so it takes its memory along.
	if o.reservation.GetSize() > 0 {
		upload.OnUnused = new(o.reservation.Split(int64(upload.Size))).Release
	}
	defer upload.Release()
	w := &pendingWrite{certification: storageclient.Certification{TenantID: o.tenant.ID, Upload: upload}}
	attributes.fillWrite(&w.Write, upload.Hash[:], upload.Size)
	if err := cmp.Or(o.checkDeadline(), attributes.Validate(), o.identifyWrite(w, key, options)); err != nil {
		return nil, err
	}
	if removeNullMetadata(&w.Write) {
		attributes.Metadata = nil
	}
	if err := o.chargeQuota(countChargedBytes(key, upload.Size, attributes)); err != nil {
		return o.findStoredResult(w, err) // The first request may have taken effect before the quota was reached.
	}
	var smallValue []byte
	if isSmallValue(upload.Size) {
		smallValue = upload.JoinParts()
		o.gateway.index.OfferValue(w.Write.Key, upload.Hash[:], smallValue)
	}
	w.certification.IsDuplicate = o.isDuplicate(w.Write.Key, upload)
	result, err := o.commitWrite(w)
	if err != nil {
		return result, err
	}
	cache, cacheKey := o.gateway.cache, o.getCacheKey(upload.Hash)
	cache.RecordCurrentBody(w.Write.Key, cacheKey, upload.Size)
	if smallValue != nil {
		cache.AddByKey(w.Write.Key, upload.Hash, smallValue)
	} else if upload.Size <= maxWriteThroughBytes {
		cache.Add(cacheKey, upload.JoinParts())
	}
	return result, nil
}

// Delete removes the key. An absent key is a success.
func (o *Operation) Delete(key []byte, options WriteOptions) error {
	if err := o.checkDeadline(); err != nil {
		return err
	}
	w := &pendingWrite{}
	err := o.identifyWrite(w, key, options)
	if err == nil {
		_, err = o.commitWrite(w)
	}
	if err == nil {
		o.gateway.cache.RecordCurrentBody(w.Write.Key, body.Hash{}, 0)
	}
	return err
}

// identifyWrite sets the key, the condition, and the request id and deadline under which w takes effect at most once.
func (o *Operation) identifyWrite(w *pendingWrite, key []byte, options WriteOptions) (err error) {
	if err := ValidateKey(key); err != nil {
		return err
	}
	// Tokens can arrive before the first map, whose feature level selects the guards against a repeated write.
	for attempt := 0; o.gateway.Maps.Get().Epoch == 0; attempt++ {
		if !o.waitToRetry(attempt) {
			return apierror.Unavailablef("the gateway has no cluster map yet")
		}
	}
	write := &w.Write
	write.Key, write.Condition = wire.AppendIndexKey(make([]byte, 0, wire.TenantIDSize+len(key)), o.tenant.ID, key), options.Condition
	if w.clientDeadline, err = o.gateway.parseClientDeadline(options.Deadline, write.Key); err != nil {
		return err
	}
	if isPossiblyRevived(options.Deadline, o.gateway.Maps.Get().RoutesEpoch, getRetention(write)) {
		w.clientDeadline = clientDeadline{refusal: ErrDeadlineExpired}
	}
	w.clientDeadline.lifetimeMs = getRetention(write).Milliseconds() // The size of a copy is set later, and may differ between its attempts.
	switch size := len(options.IdempotencyKey); {
	case size > MaxIdempotencyKeySize:
		return apierror.Invalidf("idempotency_key_too_long", "Idempotency-Key is %d bytes; the limit is %d", size, MaxIdempotencyKeySize)
	case size == 0:
		o.identifyContent(write, options.Attempt)
		write.RequestId = make([]byte, writeid.Size)
		rand.Read(write.RequestId)
		return nil
	}
	write.RequestId = writeid.ComputeRequestID(write.Key, options.IdempotencyKey)
	write.Fingerprint = describeRequest(write).ComputeFingerprint()
	write.RetentionMs = uint32(getRetention(write).Milliseconds())
	// An SDK's last retry can follow two timeouts of 60 s.
	if options.Attempt != AttemptUnmarked || w.clientDeadline.refusal != nil && !bytes.HasPrefix(options.IdempotencyKey, []byte(attribute.SingleCallKeyPrefix)) {
		write.RetentionMs = uint32(getRepeatedCallRetention(write).Milliseconds())
	}
	return o.checkUploadDuration(write)
}

// identifyContent lets the index refuse a retry that would undo a later write. See journal/bugs/sdk-retry-applies-twice.md.
func (o *Operation) identifyContent(write *wire.Write, attempt ClientAttempt) {
	if attempt == AttemptUnmarked || !o.gateway.Maps.Get().HasFeatureLevel(release.FeatureLevel2) {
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
func (o *Operation) checkUploadDuration(write *wire.Write) error {
	limit := retentionMargin + GetUploadTimeout(int(write.Size))
	if duration := o.deadline.Sub(o.timing.startedAt) - answerTimeout; write.RetentionMs > 0 && duration > limit {
		return apierror.Errorf(http.StatusServiceUnavailable, "upload_timeout",
			"the request took %s to arrive; with an Idempotency-Key the limit for its size is %s", duration.Round(time.Second), limit.Round(time.Second))
	}
	return nil
}

// getRetention lets a repeat that starts at the end of idempotencyWindow send its headers, upload and commit.
func getRetention(write *wire.Write) time.Duration {
	return idempotencyWindow + retentionMargin + GetUploadTimeout(int(write.Size)) + answerTimeout
}
