package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

// Authentication can take seconds on a gateway that has just started.
func TestWaitsBeforeAnUploadCountAgainstTheAnswerTimeout(t *testing.T) {
	const authenticationTime, shareDelay = 3 * time.Second, time.Second
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	for name, upload := range map[string]func(*Operation) error{
		"known size":   func(o *Operation) error { _, err := o.ReadValue(strings.NewReader("value"), 5); return err },
		"unknown size": func(o *Operation) error { _, err := o.ReadValue(strings.NewReader("value"), -1); return err },
		"bulk": func(o *Operation) error {
			require.NoError(t, o.ReserveMemory(0))
			return o.WriteMany([]BulkWrite{{Key: []byte("key"), Value: []byte("value")}})
		},
	} {
		operation, err := c.gateway.Begin(clustermap.Account{ID: 1}, time.Now().Add(-authenticationTime))
		require.NoError(t, err)
		require.NoError(t, upload(operation))
		require.LessOrEqual(t, time.Until(operation.deadline), answerTimeout-authenticationTime, name)

		setBacklog(operation, requestWork, shareDelay)
		require.NoError(t, operation.WaitForRequestShare(ReadCost))
		require.NoError(t, upload(operation))
		require.LessOrEqual(t, time.Until(operation.deadline), answerTimeout-authenticationTime-shareDelay/2, name)
		operation.Close()
	}
}

// Such a value fits into the socket's buffer, so its client may have sent the whole request before the waits.
func TestWaitsForBandwidthAndMemoryCountAgainstTheAnswerTimeout(t *testing.T) {
	const waitTime = time.Second
	value := strings.Repeat("v", 2*maxUnreservedBytes)
	uploads := map[string]func(*Operation) (*Upload, error){
		"known size":   func(o *Operation) (*Upload, error) { return o.ReadValue(strings.NewReader(value), len(value)) },
		"unknown size": func(o *Operation) (*Upload, error) { return o.ReadValue(strings.NewReader(value), -1) },
		"form":         func(o *Operation) (*Upload, error) { return o.ReadBoundedValue(strings.NewReader(value), 2*len(value)) },
	}
	causes := map[string]func(*testing.T, *Operation){
		"bandwidth": func(_ *testing.T, o *Operation) { setBacklog(o, sizedWork, waitTime) },
		"memory": func(t *testing.T, o *Operation) {
			held, err := o.gateway.admission.reserveMemory(o.tenant.ID, o.GetMaxReservation(), time.Now())
			require.NoError(t, err)
			time.AfterFunc(waitTime, held.release)
		},
	}
	for uploadName, upload := range uploads {
		for causeName, causeWait := range causes {
			t.Run(uploadName+"/"+causeName, func(t *testing.T) {
				t.Parallel()
				operation := startFakeCluster(t, func(*fakeCluster) {}).beginOperation(t)
				causeWait(t, operation)
				_, err := upload(operation)
				require.NoError(t, err)
				require.Less(t, time.Until(operation.deadline), answerTimeout-waitTime/2)
			})
		}
	}
}
