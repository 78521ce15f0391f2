package backup

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
)

// acceptRestores adds the routes of a restore to the gateway, on which every key has version 1.
func (f *fixture) acceptRestores(missing admin.MissingList) {
	writeJSON := func(writer http.ResponseWriter, document any) {
		writer.Header().Set("X-Certkv", "1")
		_ = json.NewEncoder(writer).Encode(document)
	}
	f.routes.HandleFunc("GET /v1/admin/missing", func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, missing) })
	f.routes.HandleFunc("POST /v1/admin/", func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, struct{}{}) })
	f.routes.HandleFunc("PUT /", func(writer http.ResponseWriter, request *http.Request) {
		key := request.URL.Query().Get("key")
		value, _ := io.ReadAll(request.Body)
		f.gateway.edit(func() {
			if _, exists := f.gateway.values[key]; exists == (request.Header.Get("If-None-Match") == "*") {
				refuseRequest(writer, http.StatusPreconditionFailed, "precondition_failed")
				return
			}
			f.gateway.values[key] = string(value)
			writeJSON(writer, struct{}{})
		})
	})
}

func TestOverwriteRestoresAKeyThatExpiresAfterTheListing(t *testing.T) {
	f := newFixture(t)
	f.createBackup(map[string]string{"key": "saved"})
	f.acceptRestores(admin.MissingList{})
	current := map[string]string{}
	f.gateway.edit(func() { f.gateway.values, f.gateway.valuesAfterListing = map[string]string{"key": "expiring"}, current })
	summary, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{IsOverwrite: true, Part: 1, PartCount: 1})
	require.NoError(t, err)
	require.Zero(t, summary.KeptCount)
	f.gateway.edit(func() { require.Equal(t, map[string]string{"key": "saved"}, current) })
}

func TestRestorePutsEqualKeysWhoseBodiesMayBeLost(t *testing.T) {
	lost := []admin.MissingKey{{Hash: body.Sum([]byte("lost")).String()}, {Hash: body.Sum([]byte("newer")).String()}}
	for name, scenario := range map[string]struct {
		missing          admin.MissingList
		expectedPutCount int64
	}{
		"no loss":     {admin.MissingList{}, 0},
		"listed":      {admin.MissingList{Keys: lost}, 1},
		"truncated":   {admin.MissingList{IsTruncated: true}, 2},
		"unconfirmed": {admin.MissingList{UnconfirmedGroupCount: 1}, 2},
	} {
		f := newFixture(t)
		f.createBackup(map[string]string{"a": "lost", "b": "intact", "changed": "saved"})
		f.gateway.edit(func() { f.gateway.values["changed"] = "newer" })
		f.acceptRestores(scenario.missing)
		summary, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Part: 1, PartCount: 1})
		require.NoError(t, err, name)
		require.Equal(t, scenario.expectedPutCount, summary.ValueCount, name)
		require.EqualValues(t, 1, summary.KeptCount, name)
	}
}

// failPut makes the gateway answer the puts of key with status.
func (f *fixture) failPut(key string, status int) (stop func()) {
	var isStopped atomic.Bool
	f.routes.HandleFunc("PUT /v1/key", func(writer http.ResponseWriter, request *http.Request) {
		if isStopped.Load() || request.URL.Query().Get("key") != key {
			request.URL.Path = "/accepted"
			f.routes.ServeHTTP(writer, request)
			return
		}
		refuseRequest(writer, status, "planted")
	})
	return func() { isStopped.Store(true) }
}

func TestContinuedRestoreUndoesNoLaterWrite(t *testing.T) {
	saved := map[string]string{"a-equal": "1", "b-deleted": "2", "c-overwritten": "3", "d-failed": "4"}
	for _, isOverwrite := range []bool{false, true} {
		f := newFixture(t)
		f.createBackup(maps.Clone(saved))
		f.acceptRestores(admin.MissingList{IsTruncated: true})
		f.gateway.edit(func() { f.gateway.values = map[string]string{"a-equal": "1"} })
		stopFailing := f.failPut("d-failed", http.StatusForbidden)
		options := RestoreOptions{IsOverwrite: isOverwrite, Part: 1, PartCount: 1}
		_, err := f.repository.Restore(t.Context(), f.cluster, options)
		require.ErrorContains(t, err, `put key "d-failed"`)

		stopFailing()
		f.gateway.edit(func() { f.gateway.values = map[string]string{"c-overwritten": "newer"} })
		for range 2 {
			_, err = f.repository.Restore(t.Context(), f.cluster, options)
			require.ErrorContains(t, err, "add --restart")
			f.gateway.edit(func() {
				require.Equal(t, map[string]string{"c-overwritten": "newer", "d-failed": "4"}, f.gateway.values)
			})
		}
		options.IsRestart, options.IsOverwrite = true, true
		_, err = f.repository.Restore(t.Context(), f.cluster, options)
		require.NoError(t, err)
		f.gateway.edit(func() { require.Equal(t, saved, f.gateway.values) })
	}
}

func TestContinuedRestoreNamesAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	f.createBackup(map[string]string{"key": "saved"})
	f.acceptRestores(admin.MissingList{})
	stopFailing := f.failPut("key", http.StatusGatewayTimeout)
	f.gateway.edit(func() { clear(f.gateway.values) })
	options := RestoreOptions{Part: 1, PartCount: 1}
	_, err := f.repository.Restore(t.Context(), f.cluster, options)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	_, err = f.repository.Restore(t.Context(), f.cluster, options)
	require.ErrorContains(t, err, "add --put-unknown")

	stopFailing()
	options.PutsUnknown = true
	_, err = f.repository.Restore(t.Context(), f.cluster, options)
	require.NoError(t, err)
	f.gateway.edit(func() { require.Equal(t, map[string]string{"key": "saved"}, f.gateway.values) })
}

func TestRestoreFailsIfNoPartHasAKey(t *testing.T) {
	f := newFixture(t)
	backupID := f.createBackup(map[string]string{"users/1": "saved"}).BackupID
	f.acceptRestores(admin.MissingList{})
	for _, part := range [][2]int{{1, 1}, {1, 2}, {2, 2}} {
		options := RestoreOptions{BackupID: backupID, Tenant: "shop", Prefix: "users/", Part: part[0], PartCount: part[1]}
		_, err := f.repository.Restore(t.Context(), f.cluster, options)
		require.NoError(t, err)
		options.Prefix = "user/"
		_, err = f.repository.Restore(t.Context(), f.cluster, options)
		require.ErrorContains(t, err, `has no key of tenant "shop" with prefix "user/"`)
	}
}
