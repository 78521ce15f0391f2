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

		operation.deadline = operation.deadline.Add(-shareDelay)
		require.NoError(t, operation.WaitForRequestShare(ReadCost))
		require.NoError(t, upload(operation))
		require.LessOrEqual(t, time.Until(operation.deadline), answerTimeout-authenticationTime-shareDelay, name)
		operation.Close()
	}
}
