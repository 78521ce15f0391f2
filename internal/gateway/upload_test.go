package gateway

import (
	"bytes"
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
)

func TestDeadlineFollowsTheArrivalOfTheLastByte(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	for _, size := range []int{5, -1} {
		operation, lastByteAt := c.beginOperation(t), time.Now().Add(-3*time.Second)
		operation.input = fixedArrival(lastByteAt)
		_, err := operation.ReadValue(strings.NewReader("value"), size)
		require.NoError(t, err)
		require.Equal(t, lastByteAt.Add(answerTimeout), operation.deadline)
	}
}

func TestUploadOfUnknownSizeKeepsOnlyItsOwnMemory(t *testing.T) {
	const size = admission.MaxUnreservedBytes + 1
	operation := startFakeCluster(t, func(*fakeCluster) {}).beginOperation(t)
	upload, err := operation.ReadValue(strings.NewReader(strings.Repeat("v", size)), -1)
	require.NoError(t, err)
	require.Len(t, upload.JoinParts(), size)
	require.EqualValues(t, size, operation.reservation.GetSize())
}

// Each stage used to have a timeout of its own, and they added up to more than the promised 10 s.
func TestAuthenticationEndsAtTheRequestsDeadline(t *testing.T) {
	operation := setTimeout(startFakeCluster(t, func(*fakeCluster) {}).beginOperation(t), 0)
	_, err := operation.Authenticate([]byte("unknown"))
	require.ErrorContains(t, err, "waited up to")
	_, err = operation.ReadTenants()
	require.ErrorContains(t, err, "before the request's deadline")
}

func TestUploadIsReadWholeOrRefused(t *testing.T) {
	c, value := startFakeCluster(t, func(*fakeCluster) {}), makeRandomValue(3*body.ChunkSize+1)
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
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	value := makeRandomValue(1 << 20)
	putAfter := func(duration time.Duration, idempotencyKey string) error {
		operation := c.beginOperation(t)
		operation.timing.startedAt = operation.input.GetArrivalTime().Add(-duration)
		_, err := operation.Put([]byte("key"), operation.NewUpload(value), Attributes{}, WriteOptions{IdempotencyKey: []byte(idempotencyKey)})
		return err
	}
	limit := getRetention(&wire.Write{Size: uint32(len(value))}) - idempotencyWindow - answerTimeout
	require.NoError(t, putAfter(time.Hour, ""))
	require.NoError(t, putAfter(limit, "id"))
	require.Equal(t, "upload_timeout", apierror.Classify(putAfter(limit+time.Millisecond, "id")).Code)
}

// A delete in a batch waits for the upload of the whole batch, during which its first result may expire.
func TestDeleteWithAnIdempotencyKeyHasAnUploadTimeLimit(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	deleteAfter := func(duration time.Duration) error {
		operation := c.beginOperation(t)
		operation.timing.startedAt = operation.input.GetArrivalTime().Add(-duration)
		return operation.Delete([]byte("key"), WriteOptions{IdempotencyKey: []byte("id")})
	}
	limit := getRetention(&wire.Write{}) - idempotencyWindow - answerTimeout
	require.NoError(t, deleteAfter(limit))
	require.ErrorContains(t, deleteAfter(limit+time.Millisecond), "with an Idempotency-Key the limit")
}
