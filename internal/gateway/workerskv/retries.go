package workerskv

import (
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/writepath"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// maxRetryDelay exceeds the SDKs' longest delay of 8 s.
const maxRetryDelay = 10 * time.Second

// answeredCalls has the calls whose first attempt this process has answered with 429 or 503, until their retry.
var answeredCalls = callTable{seed: maphash.MakeSeed()}

// callTable counts calls by a hash of their request. A collision forgets a call, which is safe.
type callTable struct {
	seed  maphash.Seed
	mutex sync.Mutex
	slots [1 << 16]callSlot
}

// callSlot has no pointers, as a time.Time has, because every process would scan the table in each garbage collection.
type callSlot struct {
	hash  uint64
	count int
	// The last of the attempts started at startedAt, and its answer is forgotten at expiresAt.
	startedAt, expiresAt eventloop.Instant
}

// attemptClock is the part of an attempt's request that a callTable uses.
type attemptClock interface {
	HasPausedSince(instant time.Time) bool
}

// hasCall forgets a call at a pause of the machine, during which the monotonic clock stands still.
func (s *callSlot) hasCall(hash uint64, clock attemptClock) bool {
	return s.hash == hash && eventloop.GetInstant() < s.expiresAt &&
		!clock.HasPausedSince(eventloop.ConvertInstant(s.startedAt))
}

func (t *callTable) addCall(hash uint64, startedAt time.Time, clock attemptClock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := &t.slots[hash%uint64(len(t.slots))]
	if !slot.hasCall(hash, clock) {
		slot.count = 0
	}
	*slot = callSlot{hash, slot.count + 1, eventloop.ConvertTime(startedAt), eventloop.GetInstant() + int64(maxRetryDelay)}
}

func (t *callTable) takeCall(hash uint64, clock attemptClock) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := &t.slots[hash%uint64(len(t.slots))]
	isFound := slot.count > 0 && slot.hasCall(hash, clock)
	if isFound {
		slot.count--
	}
	return isFound
}

// hashCall returns 0 if the body has not arrived with the header. A refusal does not wait for it, and without it the
// retry of another call could match.
func (r *request) hashCall() uint64 {
	content, ok := r.PeekBody()
	if !ok {
		return 0
	}
	header := &r.RequestHeader
	var hashes [7]uint64
	for index, part := range [len(hashes)][]byte{
		r.token, r.Method, r.URI, header.GetContentType(), header.GetField("If-Match"), header.GetField("If-None-Match"), content,
	} {
		hashes[index] = maphash.Bytes(answeredCalls.seed, part)
	}
	return maphash.Comparable(answeredCalls.seed, hashes)
}

// identifyAttempt reads the header in which Cloudflare's SDKs count their retries, and sets callHash.
func (r *request) identifyAttempt() writepath.ClientAttempt {
	retryCount := string(r.GetField("X-Stainless-Retry-Count"))
	if retryCount == "" || r.getKind() != inflight.KindWrite {
		return writepath.AttemptUnmarked
	}
	switch r.callHash = r.hashCall(); {
	case retryCount == "0":
		return writepath.AttemptFirst
	case answeredCalls.takeCall(r.callHash, r.operation):
		return writepath.AttemptRetryAfterAnswer
	}
	return writepath.AttemptRetry
}

// convertRetryRefusal hides a refusal that an earlier attempt of the same call, or its delay, may have caused, because
// the caller would take it to mean that the call had no effect. With an Idempotency-Key, a retry gets the first result.
func (r *request) convertRetryRefusal(err error) error {
	if r.attempt != writepath.AttemptRetry || len(r.GetField("Idempotency-Key")) != 0 {
		return err
	}
	switch apierror.Classify(err).Code {
	case "precondition_failed", "quota_exceeded", "expires_at_invalid":
		return apierror.NewWriteFailure(true, fmt.Errorf("this retry was refused, but an earlier attempt may have committed: %w", err))
	}
	return err
}

// recordFailure keeps the retry after an ordinary 429 or 503 from counting as one whose first attempt is delayed.
func (r *request) recordFailure(err error) {
	if r.callHash == 0 || r.attempt != writepath.AttemptFirst && r.attempt != writepath.AttemptRetryAfterAnswer {
		return
	}
	if kind := apierror.Classify(err).Kind; kind == apierror.KindRateLimited || kind == apierror.KindUnavailable {
		answeredCalls.addCall(r.callHash, r.operation.StartedAt, r.operation)
	}
}
