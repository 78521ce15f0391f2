package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestClusterRefusesOlderNodeAndNewerRequest(t *testing.T) {
	c := startCluster(t, 3)
	status := c.waitForStatus(func(status api.Status) bool { return status.FeatureLevel == release.MaxFeatureLevel })
	require.EqualValues(t, release.MaxFeatureLevel, status.Nodes[0].MaxFeatureLevel)

	registration := c.gateway.NewRegistration(0)
	registration.MaxFeatureLevel--
	_, err := c.gateway.Router.Register(c.newContext(), registration)
	require.ErrorContains(t, err, "upgrade this node")
	registration.MaxFeatureLevel = 1
	_, err = routing.CallLeader(c.newContext(), c.gateway.Router, clustermap.RootGroupID, wire.Register, registration, testTimeout)
	require.ErrorContains(t, err, "upgrade every node to release 33871786 first")

	condition := &wire.Condition{}
	require.NoError(t, condition.UnmarshalVT(protowire.AppendBytes(protowire.AppendTag(nil, 900, protowire.BytesType), nil)))
	write := &wire.Write{Key: wire.AppendIndexKey(nil, 1, []byte("key")), RequestId: make([]byte, 16), Condition: condition}
	request := &wire.CommitRequest{GroupId: 2, Writes: []*wire.Write{write}}
	_, err = routing.CallLeader(c.newContext(), c.gateway.Router, request.GroupId, wire.Commit, request, 5*time.Second)
	require.ErrorContains(t, err, "Condition has field 900")
	require.Equal(t, rpc.CodeInvalid, rpc.Classify(err).Code)
	c.waitUntilHealthy()
}
