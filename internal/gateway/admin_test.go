package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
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
