package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/backup/objectstore"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// fakeGateway serves the reads of a cluster with one tenant.
type fakeGateway struct {
	mutex     sync.Mutex
	clusterID string
	values    map[string]string
	// valuesAfterListing, unless nil, replaces values after the next listing.
	valuesAfterListing map[string]string
	// refusals has the error for a get of each key.
	refusals map[string]client.Error
	getCount int
	// isTenantDeleted follows the first refusal with codeTenantDeleted.
	isTenantDeleted bool
}

func (g *fakeGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Certkv", "1")
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch request.URL.Path {
	case "/v1/admin/catalog":
		directory, _ := (&wire.TenantDelta{Tenants: []*wire.Tenant{{Id: 1, Name: "shop"}}}).MarshalVT()
		if g.isTenantDeleted {
			directory = nil
		}
		_ = json.NewEncoder(writer).Encode(admin.Catalog{ClusterID: g.clusterID, Directory: directory})
	case "/v1/keys":
		var page client.Page
		for _, key := range slices.Sorted(maps.Keys(g.values)) {
			if !strings.HasPrefix(key, request.URL.Query().Get("prefix")) {
				continue
			}
			value := []byte(g.values[key])
			page.Entries = append(page.Entries, client.Entry{Key: key, Version: 1, Hash: body.Sum(value).String(), Size: int64(len(value))})
		}
		_ = json.NewEncoder(writer).Encode(page)
		if g.valuesAfterListing != nil {
			g.values, g.valuesAfterListing = g.valuesAfterListing, nil
		}
	default:
		g.serveGet(writer, request.URL.Query().Get("key"))
	}
}

func (g *fakeGateway) serveGet(writer http.ResponseWriter, key string) {
	g.getCount++
	value, exists := g.values[key]
	refusal, isRefused := g.refusals[key]
	if !exists {
		refusal, isRefused = client.Error{StatusCode: http.StatusNotFound, Code: "key_not_found"}, true
	}
	if isRefused {
		g.isTenantDeleted = g.isTenantDeleted || refusal.Code == codeTenantDeleted
		writer.Header().Set("X-Certkv-Error", refusal.Code)
		writer.WriteHeader(refusal.StatusCode)
		fmt.Fprintf(writer, `{"error": {"code": %q, "message": "refused"}}`, refusal.Code)
		return
	}
	writer.Header().Set("ETag", `"1"`)
	writer.Header().Set("X-Content-Hash", body.Sum([]byte(value)).String())
	writer.Header().Set("X-Content-Size", fmt.Sprint(len(value)))
	fmt.Fprint(writer, value)
}

func (g *fakeGateway) edit(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
}

type fixture struct {
	t       *testing.T
	gateway *fakeGateway
	// routes passes to gateway the requests for which a test has added no handler.
	routes     *http.ServeMux
	cluster    Cluster
	directory  string
	repository *Repository
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, gateway: &fakeGateway{clusterID: "first"}, directory: t.TempDir()}
	f.routes = http.NewServeMux()
	f.routes.Handle("/", f.gateway)
	server := httptest.NewServer(f.routes)
	t.Cleanup(server.Close)
	config := client.Config{Endpoints: []string{server.URL}, Token: "token", RetryTimeout: -1}
	store, err := objectstore.Open(f.directory)
	require.NoError(t, err)
	f.cluster.Admin, err = admin.New(config)
	require.NoError(t, err)
	f.cluster.Keys, err = client.New(config)
	require.NoError(t, err)
	f.repository, err = OpenOrInitialize(t.Context(), store, Options{Messages: io.Discard, ScratchDirectory: t.TempDir(), CheckpointDirectory: t.TempDir()})
	require.NoError(t, err)
	return f
}

func (f *fixture) tryBackup(repository *Repository, values map[string]string) (*Summary, error) {
	f.gateway.edit(func() { f.gateway.values = values })
	started, err := repository.Start(f.t.Context(), f.cluster, 1)
	if err != nil {
		return nil, err
	}
	return repository.Run(f.t.Context(), f.cluster, started.ID, 1)
}

func (f *fixture) createBackup(values map[string]string) *Summary {
	summary, err := f.tryBackup(f.repository, values)
	require.NoError(f.t, err)
	return summary
}

// readValues returns the intact values of a backup by key.
func (f *fixture) readValues(id string) map[string]string {
	ctx, values := f.t.Context(), map[string]string{}
	backup, err := f.repository.findComplete(ctx, id)
	require.NoError(f.t, err)
	index, err := f.repository.buildIndex(ctx)
	require.NoError(f.t, err)
	defer index.close()
	for _, source := range backup.chunks {
		heads, err := index.readHeads(ctx, source)
		require.NoError(f.t, err)
		for _, saved := range heads {
			put := &plannedPut{head: saved}
			require.NoError(f.t, (&restoreRun{index: index}).loadValues(ctx, []*plannedPut{put}))
			require.NotContains(f.t, values, saved.Key)
			if put.hasValue {
				values[saved.Key] = string(put.value)
			}
		}
	}
	return values
}

// interruptedStore calls interrupt before one operation, while all others wait. An error from interrupt fails that
// operation and all later ones, as a crash does.
type interruptedStore struct {
	objectstore.Store
	interrupt func() error

	mutex          sync.Mutex
	remainingCount int
	err            error
}

func (s *interruptedStore) runOperation(operation func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingCount--; s.remainingCount == -1 {
		s.err = s.interrupt()
	}
	if s.err != nil {
		return s.err
	}
	return operation()
}

func (s *interruptedStore) Create(ctx context.Context, name string, pieces ...[]byte) error {
	return s.runOperation(func() error { return s.Store.Create(ctx, name, pieces...) })
}

func (s *interruptedStore) Delete(ctx context.Context, name string) error {
	return s.runOperation(func() error { return s.Store.Delete(ctx, name) })
}

func (s *interruptedStore) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	return s.runOperation(func() error { return s.Store.ReadRange(ctx, name, offset, destination) })
}

func (s *interruptedStore) Read(ctx context.Context, name string) (content []byte, err error) {
	err = s.runOperation(func() error { content, err = s.Store.Read(ctx, name); return err })
	return content, err
}

func (s *interruptedStore) List(ctx context.Context, directory string) (objects []objectstore.Object, err error) {
	err = s.runOperation(func() error { objects, err = s.Store.List(ctx, directory); return err })
	return objects, err
}
