package formats

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus"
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
	paths, err := filepath.Glob(filepath.Join(c.directory, "*", "replicas", "state", "*"))
	require.NoError(t, err)
	headCount := 0
	for _, path := range paths {
		if strings.HasPrefix(filepath.Base(path), fmt.Sprint(clustermap.RootGroupID, "-")) {
			continue
		}
		database, err := consensus.OpenOfflineDatabase(vfs.Default, path, false)
		require.NoError(t, err)
		iterator, err := database.NewIter(nil)
		require.NoError(t, err)
		require.NoError(t, store.ScanBounds(iterator, store.GetPrefixBounds(store.HeadPrefix), func(key, record []byte) bool {
			require.True(t, store.IsCompactHead(record), "key %q in %s", key, path)
			headCount++
			return true
		}))
		require.NoError(t, iterator.Close())
		require.NoError(t, database.Close())
	}
	require.Positive(t, headCount)
}
