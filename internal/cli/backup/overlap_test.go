package backup

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOverlappingPruneSucceedsOrReportsABusyRepository(t *testing.T) {
	t.Parallel()
	for operationIndex, wasInterrupted := 0, true; wasInterrupted; operationIndex++ {
		f, current := newFixture(t), map[string]string{"shared": "shared", "changed": "current"}
		f.startSupersededBackup(map[string]string{"shared": "shared", "changed": strings.Repeat("old", 100)})
		f.createBackup(current)
		wasInterrupted = false
		store := &interruptedStore{Store: f.repository.store, remainingCount: operationIndex, interrupt: func() error {
			wasInterrupted = true
			_, _ = f.repository.Prune(t.Context(), 1) // Either of the two may be refused.
			return nil
		}}
		if _, err := (&Repository{store, f.repository.options}).Prune(t.Context(), 2); err != nil {
			require.ErrorIs(t, err, ErrBusy, "operation %d", operationIndex)
			require.NotContains(t, err.Error(), "is unfinished", "operation %d", operationIndex)
		}
		require.Equal(t, current, f.readValues(""))
	}
}

func TestRestoreCountsAnEqualConcurrentPutAsUnchanged(t *testing.T) {
	f := newRestorableFixture(t)
	f.createBackup(map[string]string{"different": "saved", "equal": "saved"})
	f.gateway.edit(func() {
		f.gateway.values, f.gateway.valuesAfterListing = nil, map[string]string{"different": "newer", "equal": "saved"}
	})
	summary, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Part: 1, PartCount: 1})
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.UnchangedCount)
	require.EqualValues(t, 1, summary.KeptCount)
}

// addNewerTenant gives the cluster a second tenant, with the same keys as the first.
func (f *fixture) addNewerTenant() {
	directory, err := (&wire.TenantDelta{Tenants: []*wire.Tenant{{Id: 2, Name: "newer"}, {Id: 1, Name: "shop"}}}).MarshalVT()
	require.NoError(f.t, err)
	f.routes.HandleFunc("GET /v1/admin/catalog", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Certkv", "1")
		_ = json.NewEncoder(writer).Encode(admin.Catalog{ClusterID: "first", Directory: directory})
	})
}

func TestResumedBackupIncludesNewerTenants(t *testing.T) {
	f, values := newRestorableFixture(t), map[string]string{"key": "value"}
	f.gateway.edit(func() { f.gateway.values = values })
	started, err := f.repository.Start(t.Context(), f.cluster, 1)
	require.NoError(t, err)
	_, err = f.repository.saveCatalog(t.Context(), f.cluster, started)
	require.NoError(t, err)
	f.addNewerTenant()
	summary, err := f.repository.Run(t.Context(), f.cluster, started.ID, 1)
	require.NoError(t, err)
	require.Empty(t, summary.OmittedTenants)

	restored := map[string]string{}
	f.gateway.edit(func() { f.gateway.values = restored })
	_, err = f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Tenant: "newer", Part: 1, PartCount: 1})
	require.NoError(t, err)
	f.gateway.edit(func() { require.Equal(t, values, restored) })
}

func TestLaterPartNamesANewerTenantAsOmitted(t *testing.T) {
	f := newRestorableFixture(t)
	started, err := f.repository.Start(t.Context(), f.cluster, 2)
	require.NoError(t, err)
	_, err = f.repository.Run(t.Context(), f.cluster, started.ID, 1)
	require.NoError(t, err)
	f.addNewerTenant()
	summary, err := f.repository.Run(t.Context(), f.cluster, started.ID, 2)
	require.NoError(t, err)
	require.Equal(t, []string{"newer"}, summary.OmittedTenants)
	_, err = f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Tenant: "newer", Part: 1, PartCount: 1})
	require.ErrorContains(t, err, `has no tenant "newer"`)
}

func TestResumedBackupWithANewerTenantNamesADeletedOne(t *testing.T) {
	for _, isDeletionUndone := range []bool{false, true} {
		f, deleted := newFixture(t), &wire.Tenant{Id: 1, Name: "shop"}
		directory := &wire.TenantDelta{Tenants: []*wire.Tenant{deleted}}
		f.serveDirectory(directory)
		started, err := f.repository.Start(t.Context(), f.cluster, 1)
		require.NoError(t, err)
		_, err = f.repository.saveCatalog(t.Context(), f.cluster, started)
		require.NoError(t, err)
		f.gateway.edit(func() { directory.Tenants = []*wire.Tenant{{Id: 2, Name: "newer"}} })
		f.routes.HandleFunc("GET /v1/keys", func(writer http.ResponseWriter, request *http.Request) {
			if isDeletionUndone {
				f.gateway.edit(func() { directory.Tenants = append(directory.Tenants, deleted) })
			}
			f.gateway.ServeHTTP(writer, request)
		})
		summary, err := f.repository.Run(t.Context(), f.cluster, started.ID, 1)
		require.NoError(t, err)
		require.Equal(t, []string{"shop"}, summary.OmittedTenants, "isDeletionUndone=%t", isDeletionUndone)
	}
}
