package formats

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	level3FixturePath = "testdata/version-4.tar.gz"
	historyPeriod     = 366 * 24 * time.Hour
	counterKey        = "counter"
	versionedKey      = "overwritten"
)

// level3Record is what a tenant has stored with the additions of feature level 3.
type level3Record struct {
	HasAtomicWrites bool     `json:"has_atomic_writes"`
	AllowedOrigins  []string `json:"allowed_origins"`
	CounterValue    int64    `json:"counter_value"`
	// Versions are those of versionedKey, newest first, if the tenant has a history.
	Versions []client.KeyVersion `json:"versions"`
	// Usage has lower bounds of the billed totals.
	Usage client.Usage `json:"usage"`
}

// checkLevel3 precedes the test's other writes of tenant.
func checkLevel3(t *testing.T, c *cluster, tenant *tenantRecord) {
	expected, writer := tenant.Level3, c.connectTenant(tenant.Token)
	described, err := c.connectAdmin().GetTenant(t.Context(), tenant.Name)
	require.NoError(t, err)
	require.Equal(t, expected.HasAtomicWrites, described.HasAtomicWrites)
	require.Equal(t, expected.AllowedOrigins, described.AllowedOrigins)

	usage, err := writer.GetUsageWithRequests(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, usage.Requests.WriteCount, expected.Usage.Requests.WriteCount)
	require.GreaterOrEqual(t, usage.Requests.WrittenKeyCount, expected.Usage.Requests.WrittenKeyCount)
	require.GreaterOrEqual(t, usage.Requests.ReceivedBytes, expected.Usage.Requests.ReceivedBytes)
	// An older fixture's history has ended. TestFixtureOfLevel3HasEveryRecordKind still decodes its records.
	if len(expected.Versions) > 0 && time.Since(time.UnixMilli(expected.Versions[0].WrittenAtMs)) < historyPeriod-time.Hour {
		require.Equal(t, expected.Usage.HistoryBytes, usage.HistoryBytes)
		checkVersions(t, writer, expected.Versions)
	}

	counter, err := writer.Increment(t.Context(), counterKey, 1, nil)
	require.NoError(t, err)
	require.Equal(t, expected.CounterValue+1, counter.Value)
	_, err = writer.PutByHash(t.Context(), "by-hash", tenant.Entries["small/0/10"].Hash, nil) // It needs the hint.
	require.NoError(t, err)
}

func listVersions(t *testing.T, reader *client.Client) (versions []client.KeyVersion) {
	for version, err := range reader.ListVersions(t.Context(), versionedKey) {
		require.NoError(t, err)
		versions = append(versions, version)
	}
	return versions
}

func checkVersions(t *testing.T, reader *client.Client, expected []client.KeyVersion) {
	require.Equal(t, expected, listVersions(t, reader))
	for _, version := range expected {
		item, err := reader.Get(t.Context(), versionedKey, &client.GetOptions{AsOf: time.UnixMilli(version.WrittenAtMs)})
		require.NoError(t, err)
		require.Equal(t, version.Hash, body.Sum(item.Value).String())
	}
}

// visitRecords reads the flushed records of every replica in a stopped cluster.
func visitRecords(t *testing.T, f *fixture, visit func(isRoot bool, key, record []byte)) {
	paths, err := filepath.Glob(filepath.Join(f.directory, "*", "replicas", "state", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		database, err := consensus.OpenOfflineDatabase(vfs.Default, path, false)
		require.NoError(t, err)
		iterator, err := database.NewIter(nil)
		require.NoError(t, err)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			visit(strings.HasPrefix(filepath.Base(path), fmt.Sprint(clustermap.RootGroupID, "-")), iterator.Key(), iterator.Value())
		}
		require.NoError(t, iterator.Close())
		require.NoError(t, database.Close())
	}
}

func TestFixtureOfLevel3HasEveryRecordKind(t *testing.T) {
	t.Parallel()
	const recentTotalsKind = 12
	kinds, replacedHeadCount := map[bool]map[byte]bool{true: {}, false: {}}, 0
	visitRecords(t, extractFixture(t, level3FixturePath), func(isRoot bool, key, record []byte) {
		kinds[isRoot][key[0]] = true
		if !isRoot && key[0] == store.HistoryPrefix && len(record) > 0 {
			require.Len(t, new(store.HeadCodec).Summarize(store.ParseHistoryKey(key).Key, record).Hash, body.HashSize, "key=%q", key)
			replacedHeadCount++
		}
	})
	require.Positive(t, replacedHeadCount)
	require.Subset(t, slices.Collect(maps.Keys(kinds[false])), []byte{
		store.HeadPrefix, store.ReferencePrefix, store.ExpiryPrefix, store.ResultPrefix, store.HintPrefix, store.CompactReferencePrefix,
		store.HistoryPrefix, store.HistoryAgePrefix, store.TenantHistoryPrefix, store.AcceptedClockPrefix,
	})
	require.True(t, kinds[true][recentTotalsKind])
}
