package backup

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/backup"
	"github.com/corvane/certkv/internal/cli/backup/objectstore"
	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunMain(m) }

type cluster struct {
	backup.Cluster
	t     *testing.T
	nodes *testcluster.Cluster
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{t: t, nodes: testcluster.Start(t, func(options *testcluster.Options) {
		options.DomainCount, options.ControlNodeCount, options.StorageNodeCount, options.GatewayCount = 3, 3, 3, 2
	})}
	var err error
	c.Admin, err = admin.New(client.Config{Endpoints: c.nodes.Admin.Endpoints, Token: c.nodes.Admin.Token})
	require.NoError(t, err)
	c.Keys = c.connect(c.nodes.Admin.Token)
	return c
}

func (c *cluster) connect(token string) *client.Client {
	connected, err := client.New(client.Config{Endpoints: c.nodes.Admin.Endpoints, Token: token})
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

func (c *cluster) createTenant(name string) (token string) {
	created, err := c.Admin.CreateTenant(c.t.Context(), name)
	require.NoError(c.t, err)
	return created.Token
}

func (c *cluster) connectWithNewToken(tenantName string) *client.Client {
	token, err := c.Admin.CreateTenantToken(c.t.Context(), tenantName, admin.CreateTokenRequest{})
	require.NoError(c.t, err)
	return c.connect(token.Token)
}

func (c *cluster) destroyDisks() {
	c.nodes.KillNodes(c.nodes.ListNodes()...)
	for _, name := range c.nodes.ListNodes(testcluster.Control, testcluster.Storage) {
		c.nodes.WipeDirectory(name)
	}
}

// createBackup runs all parts at once.
func (c *cluster) createBackup(repository *backup.Repository, partCount int) {
	started, err := repository.Start(c.t.Context(), c.Cluster, partCount)
	require.NoError(c.t, err)
	runConcurrently(c.t, partCount, func(index int) error {
		_, err := repository.Run(c.t.Context(), c.Cluster, started.ID, index+1)
		return err
	})
}

func (c *cluster) tryRestore(repository *backup.Repository, options backup.RestoreOptions) (*backup.RestoreSummary, error) {
	options.Part, options.PartCount = max(1, options.Part), max(1, options.PartCount)
	return repository.Restore(c.t.Context(), c.Cluster, options)
}

func (c *cluster) restoreBackup(repository *backup.Repository, options backup.RestoreOptions) *backup.RestoreSummary {
	summary, err := c.tryRestore(repository, options)
	require.NoError(c.t, err)
	return summary
}

func openRepository(t *testing.T, location string, requestsPerSecond int64) *backup.Repository {
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	repository, err := backup.OpenOrInitialize(t.Context(), store, backup.Options{
		Messages: io.Discard, RequestsPerSecond: requestsPerSecond, CheckpointDirectory: t.TempDir(),
	})
	require.NoError(t, err)
	return repository
}

func runConcurrently(t *testing.T, count int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(256)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(t, group.Wait())
}

func putValue(t *testing.T, tenant *client.Client, key, value string, options *client.PutOptions) (version uint64) {
	entry, err := tenant.Put(t.Context(), key, []byte(value), options)
	require.NoError(t, err)
	return entry.Version
}

// readItems gets every key of tenant. The client checks each value against its hash.
func readItems(t *testing.T, tenant *client.Client) map[string]*client.Item {
	items := map[string]*client.Item{}
	prepare := func(entry client.Entry) pipeline.Job[*client.Item] {
		return pipeline.Job[*client.Item]{Run: func() (*client.Item, error) { return tenant.Get(t.Context(), entry.Key, nil) }}
	}
	for item, err := range pipeline.MapInOrder(t.Context(), tenant.List(t.Context(), client.ListOptions{}), 64, prepare) {
		require.NoError(t, err)
		items[item.Key] = item
	}
	return items
}

func readValues(t *testing.T, tenant *client.Client) map[string]string {
	values := map[string]string{}
	for key, item := range readItems(t, tenant) {
		values[key] = string(item.Value)
	}
	return values
}
