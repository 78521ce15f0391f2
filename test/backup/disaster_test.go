package backup

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/backup"
)

const (
	writerCount      = 32
	changingKeyCount = 16 * writerCount
)

// formatChangingValue returns a key's value after its write with the given number. It is empty after a delete.
func formatChangingValue(keyIndex int, writeNumber int64) string {
	if keyIndex%4 == 0 && writeNumber%3 == 2 {
		return ""
	}
	return strings.Repeat(fmt.Sprintf("%d:%d;", keyIndex, writeNumber), 1+keyIndex)
}

// load overwrites and deletes keys, and collects their old values.
type load struct {
	tenant       *client.Client
	acknowledged [changingKeyCount]atomic.Int64
}

func (l *load) writeNext(ctx context.Context, keyIndex int) (err error) {
	if value := formatChangingValue(keyIndex, l.acknowledged[keyIndex].Load()+1); value == "" {
		err = l.tenant.Delete(ctx, fmt.Sprint(keyIndex), nil)
	} else {
		_, err = l.tenant.Put(ctx, fmt.Sprint(keyIndex), []byte(value), nil)
	}
	l.acknowledged[keyIndex].Add(1)
	return err
}

// runDuring returns the values that each key may have had during action.
func (l *load) runDuring(source *cluster, action func()) map[string][]string {
	var workers errgroup.Group
	var isStopped atomic.Bool
	startLoop := func(step func(iteration int) error) {
		workers.Go(func() (err error) {
			for iteration := 0; err == nil && !isStopped.Load(); iteration++ {
				err = step(iteration)
			}
			return err
		})
	}
	var firstNumbers [changingKeyCount]int64
	for keyIndex := range changingKeyCount {
		firstNumbers[keyIndex] = l.acknowledged[keyIndex].Load()
	}
	ctx := source.t.Context()
	for writerIndex := range writerCount {
		startLoop(func(iteration int) error {
			return l.writeNext(ctx, (iteration*writerCount+writerIndex)%changingKeyCount)
		})
	}
	startLoop(func(int) error {
		_, err := source.Admin.Reconcile(ctx)
		return err
	})
	action()
	isStopped.Store(true)
	require.NoError(source.t, workers.Wait())
	permitted := map[string][]string{}
	for keyIndex, number := range firstNumbers {
		for key := fmt.Sprint(keyIndex); number <= l.acknowledged[keyIndex].Load(); number++ {
			permitted[key] = append(permitted[key], formatChangingValue(keyIndex, number))
		}
	}
	return permitted
}

func putStaticKeys(t *testing.T, tenant *client.Client) {
	putValue(t, tenant, "empty", "", nil)
	putValue(t, tenant, "..", strings.Repeat("x", client.MaxValueBytes), &client.PutOptions{ContentType: "video/mp4"})
	putValue(t, tenant, "a//b?\x00\n\u2028é", "unusual key", &client.PutOptions{Metadata: []byte(`{"a":1.50,"a":"\ud800<"}`)})
	putValue(t, tenant, strings.Repeat("k", client.MaxKeyBytes), "expiring", &client.PutOptions{
		TTL: time.Hour, Metadata: []byte(`"` + strings.Repeat("я", 500) + `"`),
	})
	runConcurrently(t, 2000, func(index int) error {
		_, err := tenant.Put(t.Context(), fmt.Sprint("small/", index), fmt.Append(nil, index%1500), nil)
		return err
	})
}

func TestClusterIsRebuiltFromADirectory(t *testing.T) { checkRebuild(t, t.TempDir()) }
func TestClusterIsRebuiltFromABucket(t *testing.T)    { checkRebuild(t, startS3Server(t)) }

func checkRebuild(t *testing.T, location string) {
	ctx, source := t.Context(), startCluster(t)
	staticToken, changingToken := source.createTenant("static"), source.createTenant("changing")
	putStaticKeys(t, source.connect(staticToken))
	expectedItems := readItems(t, source.connect(staticToken))
	writes := &load{tenant: source.connect(changingToken)}
	runConcurrently(t, changingKeyCount, func(keyIndex int) error { return writes.writeNext(ctx, keyIndex) })
	// The tenant is over its quota, which must not refuse the restore.
	_, err := source.Admin.UpdateTenant(ctx, "static", admin.UpdateTenantRequest{QuotaBytes: new(uint64(1000))})
	require.NoError(t, err)
	expectedSettings, err := source.Admin.UpdateSettings(ctx, admin.UpdateSettingsRequest{TenantRetention: new(admin.Duration(time.Hour))})
	require.NoError(t, err)

	var permittedValues map[string][]string
	for _, partCount := range []int{1, 2} {
		permittedValues = writes.runDuring(source, func() { source.createBackup(openRepository(t, location, 500), partCount) })
	}
	repository := openRepository(t, location, 0)
	pruned, err := repository.Prune(ctx, 1)
	require.NoError(t, err)
	require.Len(t, pruned.DeletedBackupIDs, 1)
	verified, err := repository.Verify(ctx, "")
	require.NoError(t, err)
	source.destroyDisks()

	target := startCluster(t)
	runConcurrently(t, 2, func(index int) error {
		_, err := target.tryRestore(repository, backup.RestoreOptions{BackupID: verified.BackupID, IsMerge: true, Part: index + 1, PartCount: 2})
		return err
	})
	require.Zero(t, target.restoreBackup(repository, backup.RestoreOptions{IsMerge: true, RestoresTokens: true}).ValueCount)
	// The new generation must survive a restart and a collection.
	target.nodes.KillNodes(target.nodes.ListNodes()...)
	target.nodes.StartNodes(target.nodes.ListNodes()...)
	target.nodes.Reconcile()
	require.Equal(t, *expectedSettings, target.nodes.WaitUntilHealthy().Settings)

	actualItems := readItems(t, target.connect(staticToken))
	require.Equal(t, len(expectedItems), len(actualItems))
	for key, expected := range expectedItems {
		actual := actualItems[key].Entry
		require.Greater(t, actual.Version, expected.Version+1<<40, "the old cluster may have issued versions after the backup")
		actual.Version = expected.Version
		require.Equal(t, expected.Entry, actual)
	}
	actualValues := readValues(t, target.connect(changingToken))
	for key, permitted := range permittedValues {
		require.Contains(t, permitted, actualValues[key], "key %s", key)
	}
	tenant, err := target.Admin.GetTenant(ctx, "static")
	require.NoError(t, err)
	require.EqualValues(t, 1000, tenant.QuotaBytes)
}
