package backup

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup"
)

func TestRestoreAcceptsEveryAttributeThatAGatewayStored(t *testing.T) {
	c, repository := startCluster(t), openRepository(t, t.TempDir(), 0)
	token := c.createTenant("shop")
	for index, header := range []http.Header{
		{"Content-Type": {"text/plain;\tcharset=utf-8"}},
		{"Content-Type": {"a/\u0085"}},
		{"X-Metadata": {`"` + strings.Repeat(`\u007f`, 1022) + `"`}},
		{"X-Metadata": {`"` + strings.Repeat(`\u007f\u2028`, 255) + `"`}},
		{"X-Metadata": {`"` + strings.Repeat("<", 1022) + `"`}},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprint(c.nodes.Admin.Endpoints[0], "/v1/keys/", index), strings.NewReader("value"))
		require.NoError(t, err)
		request.Header = header
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	c.createBackup(repository, 1)
	c.restoreBackup(repository, backup.RestoreOptions{Tenant: "shop", TargetTenant: "copy"})

	restored := readItems(t, c.connectWithNewToken("copy"))
	for key, expected := range readItems(t, c.connect(token)) {
		require.Equal(t, expected.ContentType, restored[key].ContentType)
		require.Equal(t, expected.Metadata, restored[key].Metadata)
	}
}
