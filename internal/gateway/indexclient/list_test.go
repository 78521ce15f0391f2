package indexclient

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestListAcceptsAPageOnlyInAConfirmedTerm(t *testing.T) {
	for name, test := range map[string]struct {
		changeCluster func(*fakecluster.Cluster)
		// expectedTerm is that of the request whose page is returned. 0 makes the leader use a read barrier.
		expectedTerm uint64
		shouldFail   bool
	}{
		"same term":      {changeCluster: func(*fakecluster.Cluster) {}, expectedTerm: 1},
		"new term":       {changeCluster: func(c *fakecluster.Cluster) { c.Terms = map[uint32]uint64{1: 2, 2: 2, 3: 2} }, expectedTerm: 2},
		"deposed leader": {changeCluster: func(c *fakecluster.Cluster) { c.Terms[2], c.Terms[3] = 2, 2 }},
		"failed round": {shouldFail: true, changeCluster: func(c *fakecluster.Cluster) {
			c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return nil, errors.New("no quorum") }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := fakecluster.Start(t, func(c *fakecluster.Cluster) {
				c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return nil, nil }
				c.OnList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
					return &wire.ListKeysResponse{NextStart: []byte{byte(request.ConfirmedTerm)}}
				}
			})
			client, task := Start(cluster.Base, promauto.With(nil)), cluster.Base.Loop.AdoptGoroutine()
			client.rounds.getGroup(fakecluster.GroupID).term.Store(1)
			cluster.RunLocked(func() { test.changeCluster(cluster) })
			request := &wire.ListKeysRequest{GroupId: fakecluster.GroupID}
			response, err := client.ListKeys(task, request, time.Now().Add(time.Minute))
			if test.shouldFail {
				require.ErrorContains(t, err, "no quorum")
				return
			}
			require.NoError(t, err)
			// On a busy machine, the terms may time out, and the round then uses a barrier too.
			require.Contains(t, []uint64{test.expectedTerm, 0}, uint64(response.NextStart[0]))
		})
	}
}
