package admin

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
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

func TestEdgeTokenNeedsFeatureLevel3AndSurvivesABackup(t *testing.T) {
	source, target := newLocalCluster(t), newLocalCluster(t)
	source.sendRequest(http.StatusConflict, "POST /tokens", `{"edge": true}`)
	source.state.Map.Settings.FeatureLevel = release.FeatureLevel3
	source.sendRequest(http.StatusCreated, "POST /tokens", `{"edge": true}`)
	stored := source.state.Header.AdminTokens[1]
	require.True(t, stored.IsReadOnly, "a program that ignores is_edge would take the token for an admin token")
	source.sendRequest(http.StatusConflict, "DELETE /tokens/initial", "")

	directory, err := source.state.Tenants.BuildDelta(0).MarshalVT()
	require.NoError(t, err)
	body, err := json.Marshal(api.ImportDirectoryRequest{Directory: directory})
	require.NoError(t, err)
	target.sendRequest(http.StatusConflict, "POST /catalog/directory", string(body))
	target.state.Map.Settings.FeatureLevel = release.FeatureLevel3
	target.sendRequest(http.StatusNoContent, "POST /catalog/directory", string(body))
	grant, _ := target.state.Tenants.FindGrant(clustermap.TokenHash(stored.Hash))
	require.Equal(t, clustermap.Grant{TokenID: stored.Id, IsEdge: true}, grant)
}
