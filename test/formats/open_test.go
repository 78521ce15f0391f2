package formats

import (
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

// fixturePaths has the archives of every frozen format version. None may ever be changed or dropped.
var fixturePaths = []string{
	"testdata/version-1.tar.gz", "testdata/version-1-purged.tar.gz", "testdata/version-2.tar.gz", "testdata/version-2-level-2.tar.gz",
	"testdata/version-3.tar.gz", level3FixturePath,
}

func TestClusterOfEachFormatVersionOpensWhole(t *testing.T) {
	for _, path := range fixturePaths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			c := openFixture(t, path)
			stop := c.start()
			if strings.HasPrefix(filepath.Base(path), "version-1") {
				resumeCollection(t, c)
			}
			waitForMigration(t, c)
			checkRootState(t, c)
			for _, tenant := range c.Tenants {
				checkTokens(t, c, tenant)
				checkKeys(t, c, tenant)
				if tenant.Level3 != nil {
					checkLevel3(t, c, tenant)
				}
				checkWrites(t, c, tenant)
			}
			checkPurgedTenants(t, c)
			stop()
			checkHeadsAreCompact(t, c)
			damaged, err := filepath.Glob(filepath.Join(c.directory, "*", "replicas", "damaged"))
			require.NoError(t, err)
			require.Empty(t, damaged, "a control node set its state aside")
		})
	}
}

// In a running cluster, repair would hide a copy that one node cannot read.
func TestEveryStorageNodeReadsEveryBody(t *testing.T) {
	t.Parallel()
	for _, path := range fixturePaths {
		c := openFixture(t, path)
		for name, config := range c.configs {
			if identity := config.Credentials.Identity; identity.Role == credentials.RoleStorage {
				checkBodies(t, c.fixture, segment.Options{Directory: c.getDataDirectory(name), ClusterID: identity.ClusterID, NodeID: identity.NodeID})
			}
		}
	}
}

func checkBodies(t *testing.T, f *fixture, options segment.Options) {
	store, err := segment.Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	hashes := map[string]bool{}
	for _, id := range store.List(body.Prefix{}) { // The manifest lacks the chosen prefixes.
		value, err := store.Read(id)
		require.NoError(t, err, "id=%s", id)
		hashes[body.Sum(value).String()] = true
	}
	for _, tenant := range f.Tenants {
		for key, entry := range tenant.Entries {
			require.True(t, hashes[entry.Hash], key)
			if tenant.Level3 == nil {
				hash, err := body.ParseHash(entry.Hash)
				require.NoError(t, err)
				require.True(t, store.Has(body.StorageID(hash)), key)
			}
		}
	}
}

// resumeCollection is the last step of the upgrade from 0.1.0.
func resumeCollection(t *testing.T, c *cluster) {
	operator := c.connectAdmin()
	settings, err := operator.GetSettings(t.Context())
	require.NoError(t, err)
	require.True(t, settings.IsCollectionPaused)
	_, err = operator.UpdateSettings(t.Context(), admin.UpdateSettingsRequest{IsCollectionPaused: new(false)})
	require.NoError(t, err)
}

func checkRootState(t *testing.T, c *cluster) {
	operator := c.connectAdmin()
	settings, err := operator.GetSettings(t.Context())
	require.NoError(t, err)
	require.Equal(t, c.Settings, *settings)
	ranges, err := operator.ListRanges(t.Context())
	require.NoError(t, err)
	require.Equal(t, c.Ranges, ranges.Ranges)
	// Collection deletes every body that the reverse index has lost, so the reads that follow check that index too.
	result, err := operator.Reconcile(t.Context())
	require.NoError(t, err)
	require.Zero(t, result.MissingBodyCount)
}

// checkTokens restores a deleted tenant.
func checkTokens(t *testing.T, c *cluster, tenant *tenantRecord) {
	if tenant.IsDeleted {
		_, err := c.connectTenant(tenant.Token).GetUsage(t.Context())
		require.ErrorIs(t, err, client.ErrUnauthorized)
		_, err = c.connectAdmin().RestoreTenant(t.Context(), tenant.Name)
		require.NoError(t, err)
	}
	_, err := c.connectTenant(tenant.RevokedToken).GetUsage(t.Context())
	require.ErrorIs(t, err, client.ErrUnauthorized)
	require.ErrorIs(t, c.connectTenant(tenant.ReadOnlyToken).Delete(t.Context(), "key", nil), client.ErrForbidden)
}

func createEmptyTenant(t *testing.T, c *cluster, name string) (tenantID uint64, token string) {
	operator := c.connectAdmin()
	created, err := operator.CreateTenant(t.Context(), name)
	require.NoError(t, err)
	described, err := operator.GetTenant(t.Context(), name)
	require.NoError(t, err)
	tenantID, err = strconv.ParseUint(described.ID, 16, 64)
	require.NoError(t, err)
	return tenantID, created.Token
}

func checkPurgedTenants(t *testing.T, c *cluster) {
	list, err := c.connectAdmin().ListTenants(t.Context())
	require.NoError(t, err)
	require.Len(t, list.Tenants, len(c.Tenants))
	newID, newToken := createEmptyTenant(t, c, "new")
	_, err = c.connectTenant(newToken).Put(t.Context(), "key", []byte("value"), nil)
	require.NoError(t, err)
	for _, purged := range c.Purged {
		require.Greater(t, wire.GetTenantSerial(newID), wire.GetTenantSerial(purged.ID))
		_, err := c.connectTenant(purged.Token).GetUsage(t.Context())
		require.ErrorIs(t, err, client.ErrUnauthorized)
	}
}

func checkKeys(t *testing.T, c *cluster, tenant *tenantRecord) {
	reader := c.connectTenant(tenant.ReadOnlyToken)
	require.NotEmpty(t, tenant.Entries)
	expectedUsage := client.Usage{KeyCount: uint64(len(tenant.Entries)), QuotaBytes: tenant.QuotaBytes}
	for key, expected := range tenant.Entries {
		item, err := reader.Get(t.Context(), key, nil)
		require.NoError(t, err, key)
		require.Equal(t, expected, item.Entry)
		require.Equal(t, expected.Hash, body.Sum(item.Value).String(), key)
		expectedUsage.ValueBytes += uint64(expected.Size)
	}
	for _, key := range tenant.AbsentKeys {
		_, err := reader.Get(t.Context(), key, nil)
		require.ErrorIs(t, err, client.ErrNotFound, key)
	}
	var listedKeys []string
	for entry, err := range reader.List(t.Context(), client.ListOptions{PageSize: 17}) {
		require.NoError(t, err)
		listedKeys = append(listedKeys, entry.Key)
	}
	require.Equal(t, slices.Sorted(maps.Keys(tenant.Entries)), listedKeys)
	usage, err := reader.GetUsage(t.Context())
	require.NoError(t, err)
	if tenant.Level3 != nil {
		expectedUsage.HistoryBytes = usage.HistoryBytes // checkLevel3 knows whether the history has ended.
	}
	require.Equal(t, expectedUsage, *usage)
}

func checkWrites(t *testing.T, c *cluster, tenant *tenantRecord) {
	writer, keys := c.connectTenant(tenant.Token), slices.Sorted(maps.Keys(tenant.Entries))
	for _, key := range []string{keys[0], keys[len(keys)-1]} {
		previousVersion := tenant.Entries[key].Version
		entry, err := writer.Put(t.Context(), key, []byte("new value"), &client.PutOptions{IfVersion: &previousVersion})
		require.NoError(t, err, key)
		require.Greater(t, entry.Version, previousVersion, key)
	}
}
