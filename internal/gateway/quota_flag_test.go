package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

func TestOutdatedQuotaFlagRefusesNoPut(t *testing.T) {
	c := startQuotaCluster(t, testQuotaBytes-1)
	beginFlagged := func() *Operation {
		operation := c.beginOperation(t)
		operation.tenant.IsOverQuota, operation.tenant.QuotaBytes = true, testQuotaBytes
		return operation
	}
	require.NoError(t, beginFlagged().CheckQuota(WriteOptions{}))
	require.NoError(t, beginFlagged().WriteMany([]BulkWrite{{Key: []byte("a")}, {Key: []byte("b")}}))
	require.Equal(t, "quota_exceeded", apierror.Classify(beginFlagged().CheckQuota(WriteOptions{})).Code)
}
