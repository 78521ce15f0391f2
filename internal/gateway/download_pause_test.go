package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestDownloadFetchesAgainAfterAPauseHasUsedUpItsDeadline(t *testing.T) {
	value := makeRandomValue(4 << 20)
	download, err := startClusterWithValue(t, value, storageIDs...).openRange(t, body.Range{End: len(value)})
	require.NoError(t, err)
	download.releaseWindow()
	download.remaining.Start = 2 << 20

	data, err := download.peekWithRetries(time.Now().Add(-time.Second))
	require.NoError(t, err)
	require.NotEmpty(t, data)
	require.Equal(t, value[2<<20:][:len(data)], data)
}
