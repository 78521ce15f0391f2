package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/admission"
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
	require.Len(t, upload.Data, size)
	require.EqualValues(t, size, operation.reservation.GetSize())
}

// Each stage used to have a timeout of its own, and they added up to more than the promised 10 s.
func TestAuthenticationEndsAtTheRequestsDeadline(t *testing.T) {
	operation := setTimeout(startFakeCluster(t, func(*fakeCluster) {}).beginOperation(t), 0)
	_, err := operation.Authenticate([]byte("unknown"))
	require.ErrorContains(t, err, "before the request's deadline")
}
