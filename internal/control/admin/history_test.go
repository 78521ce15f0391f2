package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// startingLeader has one storage node, which reports from registeredAt on.
type startingLeader struct {
	*localCluster
	registeredAt time.Time
}

func (*startingLeader) GetMembership() (nodeID uint32, voters []uint64) { return 0, nil }

func (l *startingLeader) BuildStatus() *api.Status {
	return &api.Status{Nodes: []api.Node{{Role: "gateway"}, {Role: "storage", IsReporting: !time.Now().Before(l.registeredAt)}}}
}

func TestAcceptanceOfARollbackWaitsForRunningStorageNodes(t *testing.T) {
	for registrationDelay, expectedDelay := range map[time.Duration]time.Duration{0: 0, 2 * time.Second: 2 * time.Second, time.Hour: registrationTimeout} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			leader := &startingLeader{newLocalCluster(t), start.Add(registrationDelay)}
			leader.state.Map.History = &wire.History{Mismatch: &wire.HistoryMismatch{NodeName: "s0", Epoch: 9}}
			leader.state.Map.Nodes = map[uint32]*wire.Node{0: {MaxFeatureLevel: 2}} // This gateway forwards no signature.
			_, _, err := acceptRollback(&call{
				Request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil),
				body:    []byte(`{"confirm": true}`), state: leader.state, leader: leader,
			})
			require.NoError(t, err)
			require.NoError(t, leader.state.Map.CheckHistory())
			require.Equal(t, expectedDelay, time.Since(start))
		})
	}
}

// unconfirmedLeader has a history that storage nodes have yet to confirm.
type unconfirmedLeader struct {
	Leader
	termAge       time.Duration
	mayBeRestored bool
}

func (l *unconfirmedLeader) GetTermAge() time.Duration { return l.termAge }
func (l *unconfirmedLeader) MayBeRestored() bool       { return l.mayBeRestored }

func TestUnconfirmedHistoryIsNotCriticalForANewLeader(t *testing.T) {
	state := newLocalCluster(t).state
	state.Map.History, state.Map.PlacementGroups = &wire.History{}, []*wire.PlacementGroup{{}}
	for leader, expectedLevel := range map[Leader]string{
		&unconfirmedLeader{termAge: time.Second}:     api.HealthDegraded,
		&unconfirmedLeader{termAge: newLeaderPeriod}: api.HealthCritical,
		&unconfirmedLeader{mayBeRestored: true}:      api.HealthCritical,
		nil:                                          api.HealthCritical,
	} {
		status := api.Status{Problems: (&call{state: state, leader: leader}).listHistoryProblems(nil)}
		require.Len(t, status.Problems, 1)
		require.Equal(t, expectedLevel, status.AssessHealth().Level, "leader=%+v", leader)
	}
}
