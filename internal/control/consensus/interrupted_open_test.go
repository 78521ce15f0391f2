package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A start that is killed before it creates its log file leaves nothing to replay, so the next one writes no MANIFEST.
func TestScrubKnowsTheManifestOfAStoreThatOpenedWithoutALog(t *testing.T) {
	t.Parallel()
	f := newManifestFixture(t)
	directory := f.disk.PathDir(f.path)
	names, err := f.disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			require.NoError(t, f.disk.Remove(f.disk.PathJoin(directory, name)))
		}
	}
	store, err := f.host.openStore(1, f.store.id, false)
	require.NoError(t, err)
	defer store.Release()
	require.NotNil(t, store.manifest.Load())
	require.NoError(t, store.manifest.Load().verifyRecords(f.disk))
}
