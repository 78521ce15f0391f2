package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// delayedLeader has witnesses that take 1.9 s.
type delayedLeader struct {
	*localCluster
	remainingTime time.Duration
}

func (l *delayedLeader) WaitForWitnesses() { l.remainingTime -= 1900 * time.Millisecond }

func (l *delayedLeader) GetRemainingTime() time.Duration { return l.remainingTime }

func TestUnconfirmedRevocationIsAnsweredBeforeTheDeadline(t *testing.T) {
	leader := &delayedLeader{newLocalCluster(t), 2 * time.Second}
	leader.state.Map.Groups = map[uint32]*wire.Group{2: {Id: 2}} // No voter answers.
	c := &call{
		Request: httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil), state: leader.state, leader: leader,
		router: routing.NewRouter(nil, clustermap.NewHolder(), nil),
	}
	require.ErrorContains(t, c.confirmRevocation(nil), "no majority of index groups [2] has received it within 90ms")
}
