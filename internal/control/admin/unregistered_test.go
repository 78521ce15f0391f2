package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRemovalRevokesCredentialsThatNeverRegistered(t *testing.T) {
	c, spare := newLocalCluster(t), credentials.Identity{NodeID: 7, Name: "spare", Role: credentials.RoleControl}
	c.state.Map.Nodes = map[uint32]*wire.Node{}
	query := "?node_id=7&cluster_id=" + spare.ClusterID.String()
	c.sendRequest(http.StatusNotFound, "DELETE /nodes/spare", "")
	c.sendRequest(http.StatusBadRequest, "DELETE /nodes/spare?node_id=7&cluster_id=other", "")
	require.NoError(t, c.state.Map.Authorize(spare))

	c.sendRequest(http.StatusNoContent, "DELETE /nodes/spare"+query, "")
	require.ErrorContains(t, c.state.Map.Authorize(spare), "was removed")
	c.sendRequest(http.StatusNoContent, "DELETE /nodes/spare"+query, "")
	c.sendRequest(http.StatusConflict, "DELETE /nodes/other"+query, "")
}
