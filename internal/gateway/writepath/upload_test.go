package writepath

import (
	"bytes"
	"cmp"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func TestDeadlineFollowsTheArrivalOfTheLastByte(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	for _, size := range []int{5, -1} {
		operation, lastByteAt := c.beginOperation(t), time.Now().Add(-3*time.Second)
		operation.request.Input = fakecluster.FixedArrival(lastByteAt)
		_, err := operation.ReadValue(strings.NewReader("value"), size)
		require.NoError(t, err)
		require.Equal(t, lastByteAt.Add(limits.AnswerTimeout), operation.request.Deadline)
	}
}

func TestUploadOfUnknownSizeKeepsOnlyItsOwnMemory(t *testing.T) {
	const size = admission.MaxUnreservedBytes + 1
	operation := startFakeCluster(t, func(*fakeCluster) {}).beginOperation(t)
	upload, err := operation.ReadValue(strings.NewReader(strings.Repeat("v", size)), -1)
	require.NoError(t, err)
	require.Len(t, upload.JoinParts(), size)
	require.EqualValues(t, size, operation.request.Reservation.GetSize())
}

func TestUploadIsReadWholeOrRefused(t *testing.T) {
	c, value := startFakeCluster(t, func(*fakeCluster) {}), fakecluster.MakeRandomValue(3*body.ChunkSize+1)
	for _, size := range []int{0, body.ChunkSize, body.ChunkSize + 1, 3 * body.ChunkSize, len(value)} {
		for _, declaredSize := range []int{size, -1} {
			upload, err := c.beginOperation(t).ReadValue(iotest.HalfReader(bytes.NewReader(value[:size])), declaredSize)
			require.NoError(t, err)
			require.True(t, bytes.Equal(value[:size], upload.JoinParts()))
			require.Equal(t, size, upload.Size)
			require.Equal(t, body.Sum(value[:size]), upload.Hash)
		}
		truncated := io.MultiReader(bytes.NewReader(value[:size]), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := c.beginOperation(t).ReadValue(truncated, -1)
		require.Equal(t, "upload_incomplete", apierror.Classify(err).Code)
		_, err = c.beginOperation(t).ReadBoundedValue(bytes.NewReader(make([]byte, size+1)), size)
		require.Equal(t, "value_too_large", apierror.Classify(err).Code)
	}
}

// The result of an earlier request with the same Idempotency-Key may have expired during the upload.
func TestOnlyAnUploadWithAnIdempotencyKeyHasATimeLimit(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	value := fakecluster.MakeRandomValue(1 << 20)
	putAfter := func(duration time.Duration, idempotencyKey string) error {
		operation := c.beginOperation(t)
		operation.request.StartedAt = operation.request.Input.GetArrivalTime().Add(-duration)
		_, err := operation.Put([]byte("key"), operation.NewUpload(value), Attributes{}, Options{IdempotencyKey: []byte(idempotencyKey)})
		return err
	}
	limit := getRetention(len(value)) - idempotencyWindow - limits.AnswerTimeout
	require.NoError(t, putAfter(time.Hour, ""))
	require.NoError(t, putAfter(limit, "id"))
	require.Equal(t, "upload_timeout", apierror.Classify(putAfter(limit+time.Millisecond, "id")).Code)
}

// A delete in a batch waits for the upload of the whole batch, during which its first result may expire.
func TestDeleteWithAnIdempotencyKeyHasAnUploadTimeLimit(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	deleteAfter := func(duration time.Duration) error {
		operation := c.beginOperation(t)
		operation.request.StartedAt = operation.request.Input.GetArrivalTime().Add(-duration)
		return operation.Delete([]byte("key"), Options{IdempotencyKey: []byte("id")})
	}
	limit := getRetention(0) - idempotencyWindow - limits.AnswerTimeout
	require.NoError(t, deleteAfter(limit))
	require.ErrorContains(t, deleteAfter(limit+time.Millisecond), "with an Idempotency-Key the limit")
}

// congestingReader is an empty reader that makes a scheduler limit its rate, and uses nearly all of tenant 1's burst.
type congestingReader struct{ scheduler *admission.Scheduler }

// Read ends windows in the future, so that real time neither ends another nor pays for any work.
func (r congestingReader) Read([]byte) (int, error) {
	now := time.Now().Add(time.Hour)
	for r.scheduler.RecordLookup(1, 0, now); !r.scheduler.IsCharging(); r.scheduler.RecordLookup(1, time.Second, now) {
		for _, tenantID := range []uint64{2, 3} {
			if err := r.scheduler.WaitForShare(admission.Request{TenantID: tenantID}, admission.RequestWork, admission.ReadCost); err != nil {
				return 0, err
			}
		}
		now = now.Add(time.Second)
	}
	burstCost := 3*admission.GetUploadCost(body.MaxSize) - admission.ReadCost
	return 0, cmp.Or(r.scheduler.WaitForShare(admission.Request{TenantID: 1}, admission.SizedWork, burstCost), io.EOF)
}

// callbackReader is an empty reader that calls itself.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestUploadUnderCongestionIsChargedEarlyOnlyIfItsClientIsFast(t *testing.T) {
	value := fakecluster.MakeRandomValue(body.MaxSize)
	for _, delay := range []time.Duration{0, inflight.ProbeTimeout} {
		c := startFakeCluster(t, func(*fakeCluster) {})
		_, err := congestingReader{c.admitter.Scheduler}.Read(nil)
		require.Equal(t, io.EOF, err)
		isCharged := func() bool {
			return setTimeout(c.beginOperation(t), 0).request.WaitForShare(admission.SizedWork, 0) != nil
		}
		start := time.Now()
		source := io.MultiReader(bytes.NewReader(value[:inflight.ProbeBytes/2]), callbackReader(func() { time.Sleep(delay) }),
			bytes.NewReader(value[inflight.ProbeBytes/2:inflight.ProbeBytes]), callbackReader(func() {
				if isFast := time.Since(start) < inflight.ProbeTimeout; isFast || delay > 0 {
					require.Equal(t, isFast, isCharged())
				}
			}), bytes.NewReader(value[inflight.ProbeBytes:]))
		upload, err := c.beginOperation(t).ReadValue(source, len(value))
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, upload.JoinParts()))
		require.True(t, isCharged(), "delay=%s", delay)
	}
}

func TestUploadThatStartsBeforeCongestionIsChargedOnArrival(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	source := io.MultiReader(congestingReader{c.admitter.Scheduler}, bytes.NewReader(make([]byte, body.MaxSize)))
	_, err := c.beginOperation(t).ReadValue(source, body.MaxSize)
	require.NoError(t, err)
	err = setTimeout(c.beginOperation(t), 0).request.WaitForShare(admission.SizedWork, admission.ReadCost)
	require.Error(t, err)
	require.Equal(t, "overloaded", apierror.Classify(err).Code)
}
