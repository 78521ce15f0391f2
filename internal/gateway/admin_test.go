package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

func TestRefusalAfterALostAdminReplyLeavesTheOutcomeOpen(t *testing.T) {
	var isApplied bool
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnAdmin = func(*wire.AdminRequest) (*wire.AdminResponse, error) {
			if isApplied {
				return &wire.AdminResponse{Status: http.StatusUnauthorized}, nil
			}
			isApplied = true
			return nil, rpc.Errorf(rpc.CodeUnknown, "the reply is lost")
		}
	})
	_, err := c.beginOperation(t).CallAdmin(&wire.AdminRequest{Method: http.MethodDelete, Target: "/v1/admin/tokens/own"})
	require.ErrorContains(t, err, "status 401")
	require.Equal(t, apierror.KindOutcomeUnknown, apierror.Classify(err).Kind)
}

func TestRestartedRootLeaderHidesNoPause(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Hour} {
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
			c.OnAdmin = func(*wire.AdminRequest) (*wire.AdminResponse, error) {
				return &wire.AdminResponse{Status: http.StatusOK}, nil
			}
		})
		require.NoError(t, c.putValue(t, "value", time.Minute)) // The gateway gets a sample of the group's time.
		operation := c.beginOperation(t)
		c.RunLocked(func() { c.GatewayPause, c.RestartCount = pause, 1 })
		_, err := operation.CallAdmin(&wire.AdminRequest{Method: http.MethodDelete})
		if pause == 0 {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, inflight.ErrPaused)
		}
	}
}

func TestAdminChangeAfterARestartNeedsNoIndexGroup(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.IsLeaderless = true
		c.OnAdmin = func(*wire.AdminRequest) (*wire.AdminResponse, error) {
			return &wire.AdminResponse{Status: http.StatusOK}, nil
		}
	})
	for restartCount := range uint64(2) {
		c.RunLocked(func() { c.RestartCount = restartCount })
		_, err := c.beginOperation(t).CallAdmin(&wire.AdminRequest{Method: http.MethodPost})
		require.NoError(t, err, "restartCount=%d", restartCount)
	}
}
