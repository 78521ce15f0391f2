package transport

import (
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/encoding/attribute"
)

// A retry token is DEADLINE.IDEMPOTENCY_KEY.CHECKSUM: two parts in base64url, and the hexadecimal CRC-32 of the text
// before the last dot. A repetition keeps the deadline, so the cluster refuses it once the first result may be gone.
// The checksum refuses a token that was cut or mistyped, which would otherwise name another write.

const (
	idempotencyKeyHeader = "Idempotency-Key"
	// unknownCallRetention exceeds the 60 s within which a caller may repeat a call by its Idempotency-Key alone.
	unknownCallRetention = 2 * time.Minute
)

// OutcomeUnknownError matches ErrOutcomeUnknown, and no other sentinel error.
type OutcomeUnknownError struct {
	// RetryToken repeats the write without a second effect. It is empty for a request without an idempotency key.
	RetryToken string
	// IsFinal means that the write's deadline has passed and the cluster has no result, so no repetition can succeed.
	IsFinal bool

	lastAttempt string
}

func newOutcomeUnknownError(request *Request, lastError error) *OutcomeUnknownError {
	refusal, isRefusal := errors.AsType[*Error](lastError)
	return &OutcomeUnknownError{
		RetryToken: request.encodeRetryToken(), IsFinal: isRefusal && refusal.Code == codeDeadlineExpired,
		lastAttempt: lastError.Error(),
	}
}

func (e *OutcomeUnknownError) Error() string {
	return fmt.Sprintf("%v: the request may have taken effect; last attempt: %s", ErrOutcomeUnknown, e.lastAttempt)
}

// Unwrap returns ErrOutcomeUnknown.
func (e *OutcomeUnknownError) Unwrap() error { return ErrOutcomeUnknown }

func (r *Request) encodeRetryToken() string {
	idempotencyKey := r.Header.Get(idempotencyKeyHeader)
	if idempotencyKey == "" || r.deadline == "" {
		return ""
	}
	deadline := strings.TrimSuffix(r.deadline, attribute.RepeatedCallSuffix)
	encode := base64.RawURLEncoding.EncodeToString
	content := encode([]byte(deadline)) + "." + encode([]byte(idempotencyKey))
	return fmt.Sprintf("%s.%08x", content, crc32.ChecksumIEEE([]byte(content)))
}

func (r *Request) applyRetryToken(token string) error {
	deadlineText, rest, _ := strings.Cut(token, ".")
	keyText, _, _ := strings.Cut(rest, ".")
	// The comparison below also detects invalid base64.
	deadline, _ := base64.RawURLEncoding.DecodeString(deadlineText)
	idempotencyKey, _ := base64.RawURLEncoding.DecodeString(keyText)
	r.Header.Set(idempotencyKeyHeader, string(idempotencyKey))
	r.deadline, r.isRepetition = string(deadline), true
	if r.encodeRetryToken() != token {
		return fmt.Errorf("%w: retry token is %.200q; expected the whole token of an unknown outcome", ErrInvalid, token)
	}
	if r.deadline != noDeadline {
		r.deadline += attribute.RepeatedCallSuffix
	}
	return nil
}

func (r *Request) reportRetryToken() error {
	if r.OnRetryToken == nil || r.deadline == r.reportedDeadline {
		return nil
	}
	r.reportedDeadline = r.deadline
	return r.OnRetryToken(r.encodeRetryToken())
}

// prepareRepetition gives a write the deadline of the call that it repeats, if any.
func (t *Transport) prepareRepetition(request *Request) error {
	token := request.RetryToken
	if token == "" {
		token = t.unknownCalls.findToken(request)
	}
	if token == "" {
		return nil
	}
	return request.applyRetryToken(token)
}

// unknownCalls has the tokens of recent calls that had a caller's Idempotency-Key and an unknown outcome, so that a
// repetition with that key alone is safe however long the first call took.
type unknownCalls struct {
	mutex    sync.Mutex
	calls    map[callID]unknownCall
	prunedAt time.Time
}

type callID struct{ target, idempotencyKey string }

type unknownCall struct {
	token    string
	failedAt time.Time
}

func (c unknownCall) isExpired() bool { return time.Since(c.failedAt) > unknownCallRetention }

// getCallID reports false unless the caller has chosen the request's Idempotency-Key.
func getCallID(request *Request) (callID, bool) {
	key := request.Header.Get(idempotencyKeyHeader)
	return callID{request.Target, key}, key != "" && !strings.HasPrefix(key, attribute.SingleCallKeyPrefix)
}

func (u *unknownCalls) addCall(request *Request) {
	id, isRepeatable := getCallID(request)
	if !isRepeatable {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.calls == nil {
		u.calls = map[callID]unknownCall{}
	}
	if time.Since(u.prunedAt) > unknownCallRetention {
		maps.DeleteFunc(u.calls, func(_ callID, call unknownCall) bool { return call.isExpired() })
		u.prunedAt = time.Now()
	}
	u.calls[id] = unknownCall{request.encodeRetryToken(), time.Now()}
}

func (u *unknownCalls) findToken(request *Request) string {
	id, isRepeatable := getCallID(request)
	if !isRepeatable {
		return ""
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if call, ok := u.calls[id]; ok && !call.isExpired() {
		return call.token
	}
	return ""
}
