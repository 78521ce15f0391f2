package admin

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestImportStoresNoTokenUnderASecondID(t *testing.T) {
	c := newLocalCluster(t)
	directory, err := (&wire.TenantDelta{AdminTokens: []*wire.Token{{Id: "saved", Hash: c.state.Header.AdminTokens[0].Hash}}}).MarshalVT()
	require.NoError(t, err)
	body, err := json.Marshal(api.ImportDirectoryRequest{Directory: directory})
	require.NoError(t, err)
	c.sendRequest(http.StatusNoContent, "POST /catalog/directory", string(body))
	require.Len(t, c.state.Header.AdminTokens, 1)
}
