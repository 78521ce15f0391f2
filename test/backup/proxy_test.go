package backup

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup"
)

// A proxy answers one request of a backup and a prune with a page of its own, for each request in turn.
func TestPageOfAProxyCostsNoBackup(t *testing.T) {
	ctx, location := t.Context(), startS3Server(t)
	address, err := url.Parse(location)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: address.Scheme, Host: address.Host})
	var remainingCount, pageStatus atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if remainingCount.Add(-1) != 0 {
			forwarder.ServeHTTP(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(int(pageStatus.Load()))
		fmt.Fprint(writer, "<html><body>maintenance</body></html>")
	}))
	defer proxy.Close()

	source, valueCount := startCluster(t), 0
	tenant := source.connect(source.createTenant("shop"))
	tryBackup := func(repository *backup.Repository) (*backup.Summary, error) {
		valueCount++
		putValue(t, tenant, "key", fmt.Sprint(valueCount), nil)
		started, err := repository.Start(ctx, source.Cluster, 1)
		if err != nil {
			return nil, err
		}
		return repository.Run(ctx, source.Cluster, started.ID, 1)
	}
	direct, proxied := openRepository(t, location, 0), openRepository(t, proxy.URL+address.Path, 0)
	oldest, err := tryBackup(direct)
	require.NoError(t, err)

	for _, status := range []int64{http.StatusOK, http.StatusNotFound} {
		pageStatus.Store(status)
		for requestNumber := int64(1); ; requestNumber++ {
			remainingCount.Store(requestNumber)
			acknowledged := []*backup.Summary{oldest}
			if newest, err := tryBackup(proxied); err == nil {
				acknowledged = append(acknowledged, newest)
			}
			_, pruneErr := proxied.Prune(ctx, 2)
			for _, summary := range acknowledged {
				_, err := direct.Verify(ctx, summary.BackupID)
				require.NoError(t, err, "status %d for request %d", status, requestNumber)
			}
			deleteAllButOldest(t, direct)
			if remainingCount.Load() > 0 {
				require.NoError(t, pruneErr)
				require.Len(t, acknowledged, 2)
				break
			}
		}
	}
}

func deleteAllButOldest(t *testing.T, repository *backup.Repository) {
	backups, err := repository.List(t.Context())
	require.NoError(t, err)
	for _, newer := range backups[1:] {
		require.NoError(t, repository.Delete(t.Context(), newer.ID))
	}
	_, err = repository.Prune(t.Context(), 1)
	require.NoError(t, err)
}
