package backup

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

func TestOverwritePutsAnEqualKeyWithoutAnIntactCopy(t *testing.T) {
	f := newRestorableFixture(t)
	f.createBackup(map[string]string{"damaged": "first", "intact": "second"})
	f.routes.HandleFunc("GET /v1/admin/locate", func(writer http.ResponseWriter, request *http.Request) {
		var location admin.Location
		if query := request.URL.Query(); query.Get("tenant") == "shop" && query.Get("key") == "intact" {
			location.Copies = make([]admin.Copy, 1)
		}
		writer.Header().Set("X-Certkv", "1")
		_ = json.NewEncoder(writer).Encode(location)
	})
	summary, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Part: 1, PartCount: 1, IsOverwrite: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.ValueCount)
	require.EqualValues(t, 1, summary.UnchangedCount)
}

func TestRestoreReadsTheSecondCatalog(t *testing.T) {
	f, values := newRestorableFixture(t), map[string]string{"key": "value"}
	backup := &Backup{ID: f.createBackup(values).BackupID}
	_, err := f.repository.Prune(t.Context(), 1)
	require.NoError(t, err)
	f.damageLastByte(backup.getCatalogName())
	restored, err := f.restoreValues(backup.ID)
	require.NoError(t, err)
	require.Equal(t, values, restored)
}
