package backup

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackupStartsWithOneLargeGet(t *testing.T) {
	t.Parallel()
	f, values := newFixture(t), map[string]string{}
	for index := range 20 {
		values[fmt.Sprint(index)] = fmt.Sprintf("%*d", 100_000, index)
	}
	var startedCount, countAtFirstReply atomic.Int32
	f.routes.HandleFunc("/v1/key", func(writer http.ResponseWriter, request *http.Request) {
		if startedCount.Add(1) == 1 {
			time.Sleep(300 * time.Millisecond)
			countAtFirstReply.Store(startedCount.Load())
		}
		f.gateway.ServeHTTP(writer, request)
	})
	require.Equal(t, values, f.readValues(f.createBackup(values).BackupID))
	require.EqualValues(t, 1, countAtFirstReply.Load())
}
