package control

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/storage"
	"github.com/corvane/certkv/internal/storage/commitfile"
)

func (c *testCluster) runStorageNode(config node.Config, directory string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- storage.Run(ctx, config, storage.Options{DataDirectory: directory, CacheBytes: 1 << 20})
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(c.t, <-result)
	})
	c.t.Cleanup(stop)
	return stop
}

func TestStorageNodesWitnessWritesAcrossARestart(t *testing.T) {
	const groupID = 2
	c := startCluster(t, 3)
	configs, directories, stops := make([]node.Config, 3), make([]string, 3), make([]func(), 3)
	for index := range configs {
		configs[index], directories[index] = c.newConfig(fmt.Sprint("storage-", index), credentials.RoleStorage, index, reserveAddress(t)), t.TempDir()
		stops[index] = c.runStorageNode(configs[index], directories[index])
	}
	readPosition := func() *wire.CommitPosition {
		file, err := commitfile.Open(vfs.Default, directories[0])
		require.NoError(t, err)
		defer file.Close()
		return file.GetPositions()[groupID]
	}
	c.waitUntil(func() bool { return len(c.gateway.Maps.Get().PlacementGroups) > 0 })
	write := &wire.Write{Key: wire.AppendIndexKey(nil, 1, []byte("key")), RequestId: make([]byte, state.RequestIDSize)}
	writeUntilNewTerm := func() {
		previousTerm := readPosition().GetTerm()
		c.waitUntil(func() bool {
			request := &wire.CommitRequest{GroupId: groupID, Writes: []*wire.Write{write}}
			_, err := routing.CallLeader(c.newContext(), c.gateway.Router, groupID, wire.Commit, request, testTimeout)
			return err == nil && readPosition().GetTerm() > previousTerm
		})
	}
	writeUntilNewTerm()
	c.stop(c.members[0])
	c.start(c.members[0])
	writeUntilNewTerm()

	// To the control nodes, a later position is equivalent to their own rollback.
	stops[0]()
	position := readPosition()
	position.Index += 1 << 20
	file, err := commitfile.Open(vfs.Default, directories[0])
	require.NoError(t, err)
	_, err = file.SavePosition(t.Context(), groupID, position, nil)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	c.runStorageNode(configs[0], directories[0])
	hasRollback := func(status api.Status) bool {
		return strings.Contains(strings.Join(status.ListProblems(), "\n"), "index group 2 has lost committed entries")
	}
	c.waitForStatus(hasRollback)
	c.waitUntil(func() bool {
		return callAdmin[api.AcceptRollbackResponse](c, http.StatusOK, http.MethodPost, "/groups/accept-rollback", `{"confirm": true}`).IsApplied
	})
	c.waitUntil(func() bool {
		_, err := routing.CallLeader(c.newContext(), c.gateway.Router, groupID, wire.Lookup, &wire.LookupRequest{GroupId: groupID}, testTimeout)
		return err == nil
	})
}

func TestLaterGenerationIsAnnouncedToSilentStorageNodesAndToGateways(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntil(func() bool { return c.gateway.Maps.Get().HasFeatureLevel(release.FeatureLevel2) })
	silent, epochs := c.startClient("storage", credentials.RoleStorage, 0), make(chan uint64, 1)
	server, err := silent.Listen()
	require.NoError(t, err)
	wire.AnnounceEpoch.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.MapEpoch) (*wire.Empty, error) {
		select {
		case epochs <- request.Epoch:
		default:
		}
		return &wire.Empty{}, nil
	})
	server.Serve()
	earlier, err := silent.Router.Register(c.newContext(), silent.NewRegistration(1<<30))
	require.NoError(t, err)

	c.waitUntil(func() bool {
		_, err := c.send(c.newRequest(http.MethodPost, "/catalog/generation", `{"generation": 1}`))
		return err == nil && wire.GetRecoveryGeneration(c.gateway.Maps.Get().Epoch) > 0
	})
	c.waitUntil(func() bool { return len(epochs) > 0 })
	require.NotZero(t, wire.GetRecoveryGeneration(<-epochs))
	request := &wire.ReportCommitsRequest{MapEpoch: earlier.Epoch, WaitMs: 1 << 30}
	response, err := wire.ReportCommits.Call(c.newContext(), c.gateway.Client, earlier.GetTarget(c.members[0].config.Credentials.Identity.NodeID), request)
	require.NoError(t, err)
	require.NotZero(t, wire.GetRecoveryGeneration(response.Epoch))
}

func serveEmptyCommits(server *rpc.Server, base *node.Base) {
	wire.ListCommits.Handle(server, func(context.Context, *rpc.Incoming, *wire.Empty) (*wire.WitnessedCommits, error) {
		return &wire.WitnessedCommits{Incarnation: base.Incarnation}, nil
	})
}

func (c *testCluster) isVerified(member *testMember) bool {
	target := c.gateway.Maps.Get().GetTarget(member.config.Credentials.Identity.NodeID)
	response, _ := c.gateway.Router.FetchMap(c.newContext(), target, 0)
	return response.GetIsHistoryVerified()
}

func (c *testCluster) waitUntilVerified() {
	c.t.Helper()
	for _, member := range c.members {
		c.waitUntil(func() bool { return c.isVerified(member) })
	}
}

func TestFullRestartWaitsForTwoWitnessesOrAnOperator(t *testing.T) {
	c := startCluster(t, 3)
	storageNodes := []*node.Base{c.startStorage(0), c.startStorage(1), c.startStorage(2)}
	c.waitUntilVerified()
	storageNodes[1].Close()
	storageNodes[2].Close()
	for _, member := range c.members { // Each running voter passes on what the witnesses said.
		c.stop(member)
		c.start(member)
		c.waitUntilVerified()
	}

	c.stop(c.members...)
	c.start(c.members...)
	isDown := func(status api.Status, name string) bool {
		return slices.Contains([]string{api.NodeSuspect, api.NodeDead}, findNode(status, name).State)
	}
	c.waitForStatus(func(status api.Status) bool {
		problems := strings.Join(status.ListProblems(), "\n")
		// Only then would the one node that is up suffice to confirm the history.
		areSuspected := isDown(status, "storage-1") && isDown(status, "storage-2")
		return areSuspected && strings.Contains(problems, "[storage-1 storage-2]") && strings.Contains(problems, "certkv group skip-witnesses")
	})
	time.Sleep(6 * time.Second)
	require.False(t, slices.ContainsFunc(c.members, c.isVerified))
	request := c.newRequest(http.MethodPost, "/groups/skip-witnesses", "")
	c.requireResponse(http.StatusForbidden, request)
	c.requireResponse(http.StatusNoContent, c.signRequest(request))
	c.waitUntilVerified()
	c.waitForStatus(func(status api.Status) bool {
		return !strings.Contains(strings.Join(status.ListProblems(), "\n"), "skip-witnesses")
	})
}
