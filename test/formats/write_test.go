//go:build writefixture

package formats

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/control"
)

const (
	// farExpiry is the start of the year 9000, in Unix seconds.
	farExpiry = 221845392000
	// Reopened nodes dial the recorded addresses first. Outside the ephemeral range, they reach no other test's listener.
	recordedPort = 21999
)

var outputPath = flag.String("output", "", "path of the new archive")

// TestWriteFixture archives a running cluster. The writes before its restart are in flushed tables and
// sealed segments, and those after it only in log tails and open segments.
func TestWriteFixture(t *testing.T) {
	require.NotEmpty(t, *outputPath, "-output")
	require.NoFileExists(t, *outputPath)
	c := createCluster(t)
	stop := c.start()
	purgeNewTenant(t, c)
	createTenants(t, c)
	enableLevel3(t, c)
	purgeNewTenant(t, c)
	for _, tenant := range c.Tenants {
		writeKeys(t, c, tenant, 0)
		writeLevel3Keys(t, c, tenant, 0)
	}
	changeTopology(t, c)
	stop()

	c.start()
	purgeNewTenant(t, c)
	for _, tenant := range c.Tenants {
		writeKeys(t, c, tenant, 1)
		writeLevel3Keys(t, c, tenant, 1)
		if tenant.IsDeleted {
			_, err := c.connectAdmin().DeleteTenant(t.Context(), tenant.Name)
			require.NoError(t, err)
		}
	}
	c.waitUntilHealthy()
	writeArchive(t, c.fixture)
}

func createCluster(t *testing.T) *cluster {
	f := &fixture{directory: t.TempDir()}
	f.ClusterID, f.AdminToken = hex.EncodeToString([]byte(rand.Text())[:16]), "test-only-admin-token"
	addNode := func(name string, role credentials.Role, domain int) {
		f.Nodes = append(f.Nodes, credentials.Identity{NodeID: uint32(len(f.Nodes) + 1), Name: name, Role: role, Domain: fmt.Sprint("domain-", domain)})
	}
	for domain := range 3 {
		addNode(fmt.Sprint("control-", domain), credentials.RoleControl, domain)
		addNode(fmt.Sprint("storage-", domain), credentials.RoleStorage, domain)
	}
	addNode("gateway", credentials.RoleGateway, 0)
	c := newCluster(t, f, recordedPort)
	options := control.GenesisOptions{AdminTokenHash: clustermap.HashToken([]byte(f.AdminToken)), IndexGroupCount: 2, PlacementGroupCount: 16, StorageNodeCount: 3}
	for domain := range 3 {
		config := c.configs[fmt.Sprint("control-", domain)]
		options.ControlNodes = append(options.ControlNodes, control.GenesisNode{Identity: config.Credentials.Identity, Address: config.ListenAddress})
	}
	genesis, err := control.NewGenesis(options)
	require.NoError(t, err)
	for _, member := range options.ControlNodes {
		name := member.Identity.Name
		require.NoError(t, control.InitializeDirectory(c.getDataDirectory(name), c.configs[name].Credentials, genesis))
	}
	return c
}

func setRetention(t *testing.T, c *cluster, retention time.Duration) {
	settings, err := c.connectAdmin().UpdateSettings(t.Context(), admin.UpdateSettingsRequest{
		TenantRetention: new(admin.Duration(retention)), RepairBytesPerSecond: new(uint64(40 << 20)),
	})
	require.NoError(t, err)
	c.Settings = *settings
}

func purgeNewTenant(t *testing.T, c *cluster) {
	operator := c.connectAdmin()
	tenantID, token := createEmptyTenant(t, c, "purged")
	c.Purged = append(c.Purged, purgedTenant{tenantID, token})
	_, err := c.connectTenant(token).Put(t.Context(), "key", []byte("purged value"), nil)
	require.NoError(t, err)
	setRetention(t, c, time.Millisecond)
	_, err = operator.DeleteTenant(t.Context(), "purged")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := operator.GetTenant(t.Context(), "purged")
		var failure *client.Error
		return errors.As(err, &failure) && failure.Code == "tenant_not_found"
	}, testTimeout, 100*time.Millisecond)
	// The root group's clock counts only running time, so a tenant that is deleted later is never purged.
	setRetention(t, c, 1000*time.Hour)
}

func createTenants(t *testing.T, c *cluster) {
	operator := c.connectAdmin()
	for index, name := range []string{"shop", "blog", "deleted"} {
		created, createErr := operator.CreateTenant(t.Context(), name)
		readOnly, readOnlyErr := operator.CreateTenantToken(t.Context(), name, admin.CreateTokenRequest{Name: "reader", ReadOnly: true})
		revoked, revokedErr := operator.CreateTenantToken(t.Context(), name, admin.CreateTokenRequest{})
		quotaBytes := uint64(index) << 30
		_, updateErr := operator.UpdateTenant(t.Context(), name, admin.UpdateTenantRequest{QuotaBytes: &quotaBytes})
		require.NoError(t, errors.Join(createErr, readOnlyErr, revokedErr, updateErr))
		require.NoError(t, operator.RevokeTenantToken(t.Context(), name, revoked.ID))
		c.Tenants = append(c.Tenants, &tenantRecord{
			Name: name, IsDeleted: name == "deleted", Token: created.Token, ReadOnlyToken: readOnly.Token, RevokedToken: revoked.Token,
			QuotaBytes: quotaBytes, Entries: map[string]client.Entry{},
		})
	}
}

// writeKeys gives all tenants the same values, so that bodies have several references.
func writeKeys(t *testing.T, c *cluster, tenant *tenantRecord, round int) {
	writer := c.connectTenant(tenant.Token)
	putValue := func(key string, size int, options *client.PutOptions) {
		pattern := fmt.Appendf(nil, "%s of round %d\n", key, round)
		_, err := writer.Put(t.Context(), key, bytes.Repeat(pattern, size/len(pattern)+1)[:size], options)
		require.NoError(t, err)
		entry, err := writer.Head(t.Context(), key)
		require.NoError(t, err)
		tenant.Entries[key] = *entry
	}
	for index := range 30 {
		putValue(fmt.Sprintf("small/%d/%02d", round, index), 200+index, nil)
	}
	for _, size := range []int{0, 1, 4096, 70_000, 2<<20 + 1} {
		putValue(fmt.Sprintf("size/%d/%d", round, size), size, nil)
	}
	putValue(fmt.Sprint("attributes/café ☃/", round), 300, &client.PutOptions{
		ContentType: "text/plain; charset=utf-8", Metadata: json.RawMessage(`{"language":"en","tags":[1,2]}`), ExpiresAt: farExpiry,
	})
	putValue(versionedKey, 500, &client.PutOptions{IdempotencyKey: fmt.Sprint("round-", round)})

	// The second round deletes a flushed key too.
	for _, key := range []string{fmt.Sprintf("small/0/%02d", round), fmt.Sprintf("small/%d/29", round)} {
		require.NoError(t, writer.Delete(t.Context(), key, nil))
		delete(tenant.Entries, key)
		tenant.AbsentKeys = append(tenant.AbsentKeys, key)
	}
	expiredKey := fmt.Sprint("expired/", round)
	_, err := writer.Put(t.Context(), expiredKey, []byte(expiredKey), &client.PutOptions{TTL: time.Second})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		usage, err := writer.GetUsage(t.Context())
		return err == nil && usage.KeyCount == uint64(len(tenant.Entries))
	}, testTimeout, 100*time.Millisecond)
	tenant.AbsentKeys = append(tenant.AbsentKeys, expiredKey)
}

// changeTopology divides the first tenant between three index groups. The last is new, so its tombstones come from a move.
func changeTopology(t *testing.T, c *cluster) {
	operator := c.connectAdmin()
	require.NoError(t, operator.MoveRange(t.Context(), admin.MoveRangeRequest{Tenant: c.Tenants[0].Name, End: "small/", GroupID: 2}))
	require.NoError(t, operator.MoveRange(t.Context(), admin.MoveRangeRequest{Tenant: c.Tenants[0].Name, Start: "small/", GroupID: 3}))
	added, err := operator.AddIndexGroup(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return operator.MoveRange(t.Context(), admin.MoveRangeRequest{Tenant: c.Tenants[0].Name, Start: "small/1/", GroupID: added.ID}) == nil
	}, testTimeout, 100*time.Millisecond)
	_, err = operator.DoublePlacementGroups(t.Context())
	require.NoError(t, err)
	ranges, err := operator.ListRanges(t.Context())
	require.NoError(t, err)
	c.Ranges = ranges.Ranges
}

func writeArchive(t *testing.T, f *fixture) {
	encoded, err := json.Marshal(f.manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, manifestName), encoded, 0o600))
	var archive bytes.Buffer
	compressor, err := gzip.NewWriterLevel(&archive, gzip.BestCompression)
	require.NoError(t, err)
	writer := tar.NewWriter(compressor)
	require.NoError(t, fs.WalkDir(os.DirFS(f.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content := readFile(t, filepath.Join(f.directory, path))
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: path, Mode: 0o600, Size: int64(len(content))}))
		_, err = writer.Write(content)
		return err
	}))
	require.NoError(t, errors.Join(writer.Close(), compressor.Close()))
	require.NoError(t, os.WriteFile(*outputPath, archive.Bytes(), 0o644))
}
