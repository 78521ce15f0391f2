package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/backup"
	"github.com/corvane/certkv/test/testcluster"
)

func TestRestoreIntoTheRunningCluster(t *testing.T) {
	ctx, c, repository := t.Context(), startCluster(t), openRepository(t, t.TempDir(), 0)
	shop := c.connect(c.createTenant("shop"))
	saved := map[string]string{"a/deleted": "1", "a/changed": "2", "a/equal": "3", "b/deleted": "4"}
	for key, value := range saved {
		putValue(t, shop, key, value, nil)
	}
	putValue(t, shop, "a/expiring", "5", &client.PutOptions{ExpiresAt: time.Now().Unix() + 8})
	c.createBackup(repository, 1)
	require.NoError(t, errors.Join(shop.Delete(ctx, "a/deleted", nil), shop.Delete(ctx, "b/deleted", nil)))
	putValue(t, shop, "a/added", "new", nil)
	changedVersion := putValue(t, shop, "a/changed", "new", nil)
	c.nodes.WaitUntil("the key has expired", func(ctx context.Context) error {
		if _, err := shop.Head(ctx, "a/expiring"); !errors.Is(err, client.ErrNotFound) {
			return errors.Join(err, errors.New("the key is not absent"))
		}
		return nil
	})

	summary := c.restoreBackup(repository, backup.RestoreOptions{Tenant: "shop", Prefix: "a/"})
	require.Equal(t, map[string]string{"a/added": "new", "a/deleted": "1", "a/changed": "new", "a/equal": "3"}, readValues(t, shop))
	require.Equal(t, []int64{1, 1, 1}, []int64{summary.ValueCount, summary.KeptCount, summary.UnchangedCount})

	c.restoreBackup(repository, backup.RestoreOptions{Tenant: "shop", IsOverwrite: true})
	require.Equal(t, map[string]string{"a/added": "new", "a/deleted": "1", "a/changed": "2", "a/equal": "3", "b/deleted": "4"}, readValues(t, shop))
	require.Greater(t, readItems(t, shop)["a/changed"].Version, changedVersion)

	c.restoreBackup(repository, backup.RestoreOptions{Tenant: "shop", TargetTenant: "copy"})
	require.Equal(t, saved, readValues(t, c.connectWithNewToken("copy")))
	_, err := c.tryRestore(repository, backup.RestoreOptions{Tenant: "shop", TargetTenant: "copy", RestoresTokens: true})
	require.ErrorContains(t, err, "belongs to another tenant")

	_, err = c.Admin.DeleteTenant(ctx, "shop")
	require.NoError(t, err)
	successor := c.connect(c.createTenant("shop"))
	_, err = c.tryRestore(repository, backup.RestoreOptions{})
	require.ErrorContains(t, err, "not the one that was backed up")
	require.Empty(t, readValues(t, successor))
}

func TestTokensReturnOnlyOnRequestAndVersionsNever(t *testing.T) {
	ctx, source, target := t.Context(), startCluster(t), startCluster(t)
	repository, token := openRepository(t, t.TempDir(), 0), source.createTenant("shop")
	require.NoError(t, source.Admin.RaiseGeneration(ctx, 3))
	putValue(t, source.connect(token), "key", "saved", nil)
	source.createBackup(repository, 1)
	lastVersion := putValue(t, source.connect(token), "key", "after the backup", nil)

	target.restoreBackup(repository, backup.RestoreOptions{IsMerge: true})
	for _, revoked := range []string{token, source.nodes.Admin.Token} {
		_, err := target.connect(revoked).Get(ctx, "key", nil)
		require.ErrorIs(t, err, client.ErrUnauthorized)
	}
	summary := target.restoreBackup(repository, backup.RestoreOptions{IsMerge: true, RestoresTokens: true, RestoresAdminTokens: true})
	require.Zero(t, summary.ValueCount)
	require.Greater(t, readItems(t, target.connect(token))["key"].Version, lastVersion)
	tenant, err := target.Admin.GetTenant(ctx, "shop")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"key": "saved"}, readValues(t, target.connect(source.nodes.Admin.Token).ForTenant(tenant.ID)))
}

func TestRecreatedTenantRepeatsNoVersionOfAnotherGroup(t *testing.T) {
	ctx, c, repository := t.Context(), startCluster(t), openRepository(t, t.TempDir(), 0)
	shop := c.connect(c.createTenant("shop"))
	ranges, err := c.Admin.ListRanges(ctx)
	require.NoError(t, err)
	idleGroupID, busyGroupID := ranges.Ranges[0].GroupID, ranges.Ranges[1].GroupID
	require.NoError(t, c.Admin.MoveRange(ctx, admin.MoveRangeRequest{GroupID: idleGroupID}))
	require.NoError(t, c.Admin.MoveRange(ctx, admin.MoveRangeRequest{Tenant: "shop", GroupID: busyGroupID}))
	putValue(t, shop, "key", "saved", nil)
	c.createBackup(repository, 1)
	lastVersion := putValue(t, shop, "key", "after the backup", nil)
	_, err = c.Admin.DeleteTenant(ctx, "shop")
	require.NoError(t, err)
	c.nodes.KillNodes(c.nodes.ListNodes(testcluster.Control)[2])

	c.restoreBackup(repository, backup.RestoreOptions{Tenant: "shop"})
	require.Greater(t, readItems(t, c.connectWithNewToken("shop"))["key"].Version, lastVersion)
	catalog, err := c.Admin.GetCatalog(ctx)
	require.NoError(t, err)
	require.Zero(t, catalog.Generation)
}

func TestRestoreAfterARollbackOfAllDisksRepeatsNoVersion(t *testing.T) {
	c, repository := startCluster(t), openRepository(t, t.TempDir(), 0)
	shop, names := c.connect(c.createTenant("shop")), c.nodes.ListNodes()
	c.nodes.StopNodes(names...)
	snapshots := map[string]string{}
	for _, name := range c.nodes.ListNodes(testcluster.Control, testcluster.Storage) {
		snapshots[name] = c.nodes.CopyDirectory(name)
	}
	c.nodes.StartNodes(names...)
	c.nodes.WaitUntilHealthy()
	savedVersion := putValue(t, shop, "key", "saved", nil)
	c.createBackup(repository, 1)
	c.nodes.KillNodes(names...)
	for name, snapshot := range snapshots {
		c.nodes.RestoreDirectory(name, snapshot)
	}

	c.nodes.StartNodes(c.nodes.ListNodes(testcluster.Control, testcluster.Gateway)...)
	c.nodes.WaitUntil("an unconfirmed history refuses a generation", func(ctx context.Context) error {
		err := c.nodes.Admin.Call(ctx, http.MethodPost, "/v1/admin/catalog/generation", admin.RaiseGenerationRequest{Generation: 1}, nil)
		require.Error(t, err)
		if strings.Contains(err.Error(), "have not confirmed") {
			return nil
		}
		return err
	})
	c.nodes.StartNodes(c.nodes.ListNodes(testcluster.Storage)...)
	c.nodes.WaitUntilHealthy()
	c.restoreBackup(repository, backup.RestoreOptions{})
	require.Greater(t, readItems(t, shop)["key"].Version, savedVersion)
}

func TestRestoredTokenFindsNoKeyAbsent(t *testing.T) {
	source, target, directory := startCluster(t), startCluster(t), t.TempDir()
	token := source.createTenant("shop")
	for index := range 40 {
		putValue(t, source.connect(token), fmt.Sprintf("%02d", index), "value", nil)
	}
	source.createBackup(openRepository(t, directory, 0), 1)
	repository, tenant := openRepository(t, directory, 20), target.connect(token)
	_, err := target.tryRestore(repository, backup.RestoreOptions{IsMerge: true, RestoresTokens: true, PartCount: 2})
	require.ErrorContains(t, err, "without --parts")

	var restore errgroup.Group
	restore.Go(func() error {
		_, err := target.tryRestore(repository, backup.RestoreOptions{IsMerge: true, RestoresTokens: true})
		return err
	})
	require.Eventually(t, func() bool {
		_, err = tenant.Get(t.Context(), "39", nil)
		return !errors.Is(err, client.ErrUnauthorized)
	}, time.Minute, 20*time.Millisecond)
	require.NoError(t, errors.Join(err, restore.Wait()))
}

func TestRestoreCrossesChunksAndSkipsADamagedOne(t *testing.T) {
	const keyCount = 17000
	directory := t.TempDir()
	c, repository := startCluster(t), openRepository(t, directory, 0)
	tenant := c.connect(c.nodes.Token)
	runConcurrently(t, keyCount, func(index int) error {
		_, err := tenant.Put(t.Context(), fmt.Sprintf("%05d", index), fmt.Append(nil, index), nil)
		return err
	})
	expected := readValues(t, tenant)
	c.createBackup(repository, 1)
	runConcurrently(t, 500, func(index int) error { return tenant.Delete(t.Context(), fmt.Sprint(16000+2*index), nil) })
	summary := c.restoreBackup(repository, backup.RestoreOptions{Tenant: "default", Prefix: "16"})
	require.Equal(t, []int64{500, 500, 0}, []int64{summary.ValueCount, summary.UnchangedCount, summary.KeptCount})
	require.Equal(t, expected, readValues(t, tenant))

	chunkPaths, err := filepath.Glob(filepath.Join(directory, "packs/*/*-1"))
	require.NoError(t, err)
	require.Len(t, chunkPaths, 2)
	getSize := func(path string) int {
		info, err := os.Stat(path)
		require.NoError(t, err)
		return int(info.Size())
	}
	firstPath := slices.MinFunc(chunkPaths, func(a, b string) int { return getSize(a) - getSize(b) }) // It has 8,192 keys.
	require.NoError(t, os.Truncate(firstPath, 100_000))
	_, err = c.tryRestore(repository, backup.RestoreOptions{Tenant: "default", TargetTenant: "partial"})
	require.ErrorContains(t, err, "incomplete, with 1 failures and 8808 restored keys")
}
