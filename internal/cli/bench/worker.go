package bench

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"lukechampine.com/blake3"

	"github.com/corvane/certkv/internal/cluster/affinity"
)

const (
	keyPathPrefix = "/v1/keys/"
	// hashChunkBytes is the largest write for which the BLAKE3 library starts no goroutines.
	hashChunkBytes = 64 << 10
)

var errWrongAnswer = errors.New("wrong answer")

// statusError is a response with a status that reports a failure.
type statusError struct {
	status int
	body   string
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %s", e.status, e.body) }

func newStatusError(status int, body []byte) error {
	return &statusError{status: status, body: string(bytes.TrimSpace(body[:min(len(body), 300)]))}
}

// outcome is the result of one request.
type outcome struct {
	class     class
	byteCount int32
	during    interval
	err       error
}

// worker sends one request at a time, and checks the answer.
type worker struct {
	*session
	connection *connection // nil between requests
	generator  *rand.PCG
	random     *rand.Rand
	hasher     *blake3.Hasher
	scratch    []byte
	page       listPage
	requests   chan scheduledRequest
	// busySince is at or before the start of the request in flight, and 0 without one.
	busySince atomic.Int64

	samplesMutex sync.Mutex
	samples      []sample
}

func newWorker(owner *session) *worker {
	generator := rand.NewPCG(0, 0)
	return &worker{
		session:   owner,
		generator: generator,
		random:    rand.New(generator),
	}
}

// seedRandom makes the next request depend on the workload's seed alone, whichever worker sends it.
func (w *worker) seedRandom(seed uint64) { w.generator.Seed(mixBits(seed), w.workload.Seed) }

func (w *worker) executeOperation(kind operation) outcome {
	switch kind {
	case operationGet:
		return w.getKey(w.data.drawPopularKey(w.random))
	case operationGetMissing:
		return w.getKey(w.data.drawMissingKey(w.random))
	case operationPut:
		return w.putKey(w.data.drawPopularKey(w.random), w.values.drawValue(w.random), w.values.drawTTLSeconds(w.random))
	case operationPutNew:
		return w.putKey(w.data.insertKey(w.random), w.values.drawValue(w.random), w.values.drawTTLSeconds(w.random))
	case operationDelete:
		return w.deleteKey(w.data.drawUniformKey(w.random))
	default:
		return w.listNextPage()
	}
}

// beginRequest acquires a connection for owner, which may be nil, and starts the request line. It fails in the outcome's err.
func (w *worker) beginRequest(owner *tenant, requestClass class, method, targetPrefix string) outcome {
	var preference *affinity.Preference
	var token string
	if owner != nil {
		if token = owner.token; w.options.UsesAffinity {
			preference = &owner.preference
		}
	}
	now := w.clock.getTime()
	result := outcome{class: requestClass, during: interval{now, now}, err: w.acquireConnection(preference, token, now)}
	if result.err == nil {
		w.connection.beginRequest(method, targetPrefix)
	}
	return result
}

func (w *worker) beginKeyRequest(requestClass class, method string, key keyReference) outcome {
	result := w.beginRequest(key.tenant, requestClass, method, keyPathPrefix)
	if result.err == nil {
		w.connection.request = w.data.appendName(w.connection.request, key)
	}
	return result
}

// recordCheck turns a failed check into a wrong answer of the run.
func (w *worker) recordCheck(method string, key keyReference, err error) error {
	if err == nil {
		return nil
	}
	w.wrongAnswers.add(fmt.Sprintf("%s of %s: %v", method, w.data.describeKey(key), err))
	return errWrongAnswer
}

func (w *worker) getKey(key keyReference) outcome {
	result := w.beginKeyRequest(classGetSmall, http.MethodGet, key)
	if result.err != nil {
		return result
	}
	var versionFloor uint64
	if history := key.findHistory(); history != nil {
		versionFloor = history.getVersionFloor()
	}
	w.connection.endHeader(key.tenant.token, -1)
	answer, isFound, isIntact, err := w.receiveValue()
	result.during.end, result.err = w.clock.getTime(), err
	result.class, result.byteCount = classifyBySize(classGetSmall, classGetLarge, answer.value.Size), answer.value.Size
	history := key.getHistory()
	switch {
	case err != nil:
		return result
	case !isFound:
		result.class = classGetAbsent
		if history != nil {
			err = history.checkAbsent(result.during)
		}
	case history == nil:
		err = errors.New("foreign value: the key was never written")
	case !isIntact:
		err = fmt.Errorf("corrupt value: the %d bytes of version %d are not those of any put", answer.value.Size, answer.version)
	case answer.version == 0:
		err = errors.New("the ETag header holds no version")
	default:
		err = history.checkPresent(answer, versionFloor, result.during)
	}
	result.err = w.recordCheck("get", key, err)
	return result
}

func (w *worker) receiveValue() (answer observation, isFound, isIntact bool, err error) {
	header, err := w.connection.roundTrip(nil)
	if err != nil {
		return answer, false, false, err
	}
	if header.status == http.StatusOK {
		answer = observation{hasStamp: true, version: header.version, hashPrefix: header.hashPrefix, expiresAt: header.expiresAt}
		answer.value, isIntact, err = w.connection.readValue(header, w.values)
		w.connection.finishResponse(header, err)
		return answer, true, isIntact, err
	}
	body, err := w.connection.readBody(header)
	w.connection.finishResponse(header, err)
	if err == nil && header.status != http.StatusNotFound {
		err = newStatusError(header.status, body)
	}
	return answer, false, false, err
}

func (w *worker) putKey(key keyReference, content value, ttlSeconds int32) outcome {
	result := w.beginKeyRequest(classifyBySize(classPutSmall, classPutLarge, content.Size), http.MethodPut, key)
	result.byteCount = content.Size
	if result.err != nil {
		return result
	}
	if ttlSeconds != 0 {
		w.connection.request = strconv.AppendInt(append(w.connection.request, "?ttl="...), int64(ttlSeconds), 10)
	}
	w.connection.endHeader(key.tenant.token, int(content.Size))
	w.connection.request = content.appendStamp(w.connection.request)
	key.tenant.rememberKey(key.index)
	history := key.getHistory()
	sequence, versionFloor := history.beginWrite(write{Value: content, TTLSeconds: ttlSeconds, StartedAt: result.during.start}, w.horizon.Load())
	body := w.exchangeRequest(&result, w.values.getTail(content), http.StatusOK)
	if result.err != nil {
		w.recordFailedWrite(key, sequence, &result)
		return result
	}
	answer, err := w.parsePutResponse(body, content)
	if err == nil {
		err = history.acknowledgePut(sequence, versionFloor, answer, result.during)
	}
	result.err = w.recordCheck("put", key, err)
	return result
}

func (w *worker) deleteKey(key keyReference) outcome {
	result := w.beginKeyRequest(classDelete, http.MethodDelete, key)
	if result.err != nil {
		return result
	}
	w.connection.endHeader(key.tenant.token, -1)
	key.tenant.rememberKey(key.index)
	history := key.getHistory()
	sequence, _ := history.beginWrite(write{IsDelete: true, StartedAt: result.during.start}, w.horizon.Load())
	w.exchangeRequest(&result, nil, http.StatusNoContent)
	if result.err != nil {
		w.recordFailedWrite(key, sequence, &result)
	} else {
		history.acknowledgeDelete(sequence, result.during)
	}
	return result
}

// exchangeRequest sends the prepared request, completes result, and returns the response body.
func (w *worker) exchangeRequest(result *outcome, tail []byte, expectedStatus int) []byte {
	header, body, err := w.connection.exchange(tail)
	if err == nil && header.status != expectedStatus {
		err = newStatusError(header.status, body)
	}
	result.during.end, result.err = w.clock.getTime(), err
	return body
}

// recordFailedWrite holds the store to its promise that a write with status 4xx or 503 has no effect.
func (w *worker) recordFailedWrite(key keyReference, sequence uint32, result *outcome) {
	history := key.getHistory()
	if status := getStatus(result.err); status/100 != 4 && status != http.StatusServiceUnavailable {
		history.abandonWrite(sequence, result.during.end)
	} else if err := w.recordCheck("write", key, history.refuseWrite(sequence)); err != nil {
		result.err = err
	}
}

// getStatus returns 0 unless err is a statusError.
func getStatus(err error) int {
	if failure, isStatus := errors.AsType[*statusError](err); isStatus {
		return failure.status
	}
	return 0
}

func (w *worker) parsePutResponse(body []byte, content value) (observation, error) {
	hash := findJSONScalar(body, `"hash"`)
	answer := observation{
		value:      content,
		hasStamp:   true,
		version:    parseDecimal(findJSONScalar(body, `"version"`)),
		hashPrefix: parseHashPrefix(hash),
		expiresAt:  int64(parseDecimal(findJSONScalar(body, `"expires_at"`))),
	}
	expectedHash := w.computeHexHash(content)
	if answer.version == 0 || parseDecimal(findJSONScalar(body, `"size"`)) != uint64(content.Size) || !bytes.Equal(hash, expectedHash) {
		return answer, fmt.Errorf("response is %.300q; expected a version, size %d and hash %s", body, content.Size, expectedHash)
	}
	return answer, nil
}

// computeHexHash returns a slice of w.scratch.
func (w *worker) computeHexHash(content value) []byte {
	if w.hasher == nil {
		w.hasher = blake3.New(32, nil)
	}
	w.hasher.Reset()
	w.scratch = content.appendStamp(w.scratch[:0])
	_, _ = w.hasher.Write(w.scratch)
	// The first write is shorter by the stamp, so that the others are aligned with BLAKE3's subtrees.
	for tail, length := w.values.getTail(content), hashChunkBytes-stampBytes; len(tail) > 0; length = hashChunkBytes {
		length = min(length, len(tail))
		_, _ = w.hasher.Write(tail[:length])
		tail = tail[length:]
	}
	w.scratch = w.hasher.Sum(w.scratch[:0])
	w.scratch = hex.AppendEncode(w.scratch, w.scratch)
	return w.scratch[32:]
}
