package gateway

import (
	"bytes"
	"cmp"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// congestingReader is an empty reader that makes a scheduler limit its rate, and uses nearly all of tenant 1's burst.
type congestingReader struct{ scheduler *admission.Scheduler }

// Read ends windows in the future, so that real time neither ends another nor pays for any work.
func (r congestingReader) Read([]byte) (int, error) {
	now := time.Now().Add(time.Hour)
	for r.scheduler.RecordLookup(0, now); !r.scheduler.IsCharging(); r.scheduler.RecordLookup(time.Second, now) {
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
	value := makeRandomValue(body.MaxSize)
	for _, delay := range []time.Duration{0, probeTimeout} {
		c := startFakeCluster(t, func(*fakeCluster) {})
		_, err := congestingReader{c.gateway.scheduler}.Read(nil)
		require.Equal(t, io.EOF, err)
		isCharged := func() bool { return setTimeout(c.beginOperation(t), 0).waitForShare(admission.SizedWork, 0) != nil }
		start := time.Now()
		source := io.MultiReader(bytes.NewReader(value[:probeBytes/2]), callbackReader(func() { time.Sleep(delay) }),
			bytes.NewReader(value[probeBytes/2:probeBytes]), callbackReader(func() {
				if isFast := time.Since(start) < probeTimeout; isFast || delay > 0 {
					require.Equal(t, isFast, isCharged())
				}
			}), bytes.NewReader(value[probeBytes:]))
		upload, err := c.beginOperation(t).ReadValue(source, len(value))
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, upload.JoinParts()))
		require.True(t, isCharged(), "delay=%s", delay)
	}
}

func TestUploadThatStartsBeforeCongestionIsChargedOnArrival(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	source := io.MultiReader(congestingReader{c.gateway.scheduler}, bytes.NewReader(make([]byte, body.MaxSize)))
	_, err := c.beginOperation(t).ReadValue(source, body.MaxSize)
	require.NoError(t, err)
	err = setTimeout(c.beginOperation(t), 0).waitForShare(admission.SizedWork, admission.ReadCost)
	require.Error(t, err)
	require.Equal(t, "overloaded", apierror.Classify(err).Code)
}
