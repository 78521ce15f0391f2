package formats

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/index/store"
)

// waitForMigration returns once the status shows that every index group has converted its heads.
func waitForMigration(t *testing.T, c *cluster) {
	operator := c.connectAdmin()
	require.Eventually(t, func() bool {
		status, err := operator.GetStatus(t.Context())
		return err == nil && status.FeatureLevel == release.MaxFeatureLevel &&
			!slices.ContainsFunc(status.Groups, func(group admin.Group) bool { return group.Leader == "" || group.UnmigratedKeyCount > 0 })
	}, testTimeout, 100*time.Millisecond)
}

// checkHeadsAreCompact reads the index stores of a stopped cluster.
func checkHeadsAreCompact(t *testing.T, c *cluster) {
	headCount := 0
	visitRecords(t, c.fixture, func(isRoot bool, key, record []byte) {
		if !isRoot && key[0] == store.HeadPrefix {
			require.True(t, store.IsCompactHead(record), "key=%q", key)
			headCount++
		}
	})
	require.Positive(t, headCount)
}
