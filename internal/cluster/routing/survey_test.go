package routing

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	surveyedGroupID = 2
	surveyedVersion = 5
)

// startSurveyedGroup returns a router whose map has group. Each of the nodes 1 to 3 has surveyedVersion, and reports its entry
// of reportedVoters; a node without one does not answer.
func startSurveyedGroup(t *testing.T, group *wire.Group, reportedVoters map[uint32][]uint64, edits ...func(nodeID uint32, response *wire.WatchTenantsResponse)) *Router {
	router := startRouter(t, func(server *rpc.Server, nodeID uint32) {
		wire.WatchTenants.Handle(server, func(context.Context, *rpc.Incoming, *wire.WatchTenantsRequest) (*wire.WatchTenantsResponse, error) {
			if reportedVoters[nodeID] == nil {
				return nil, rpc.Errorf(rpc.CodeUnavailable, "node %d is cut off", nodeID)
			}
			groups := []*wire.GroupVoters{{GroupId: surveyedGroupID, Voters: reportedVoters[nodeID]}}
			response := &wire.WatchTenantsResponse{Delta: &wire.TenantDelta{Version: surveyedVersion}, Groups: groups, RejoinedGroupIds: []uint32{surveyedGroupID}}
			for _, edit := range edits {
				edit(nodeID, response)
			}
			return response, nil
		})
	})
	group.Id = surveyedGroupID
	require.NoError(t, router.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Groups: []*wire.Group{group}}))
	return router
}

func TestSurveysCountOnlyTheStableVoters(t *testing.T) {
	stable, successors := []uint64{1, 2, 3}, []uint64{2, 3}
	for name, test := range map[string]struct {
		group                       *wire.Group
		reportedVoters              map[uint32][]uint64
		isAcknowledged, isConfirmed bool
	}{
		"majority": {&wire.Group{Voters: stable}, map[uint32][]uint64{1: stable, 2: stable}, true, true},
		"minority": {&wire.Group{Voters: stable}, map[uint32][]uint64{1: stable}, false, false},
		"successors of a change that has not settled": {
			&wire.Group{ReplicaIds: stable, Voters: successors, StableVoters: []uint64{1}}, map[uint32][]uint64{2: successors, 3: successors}, false, false,
		},
		"stable voters during a change": {
			&wire.Group{Voters: []uint64{3}, StableVoters: stable}, map[uint32][]uint64{1: stable, 2: stable}, true, true,
		},
		"a voter knows a later configuration": {&wire.Group{Voters: stable}, map[uint32][]uint64{1: stable, 2: successors}, true, false},
		"directory is older than the voters": {
			&wire.Group{Voters: stable, TenantVersion: surveyedVersion + 1}, map[uint32][]uint64{1: stable, 2: stable}, true, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireSurveyResults(t, startSurveyedGroup(t, test.group, test.reportedVoters), test.isAcknowledged, test.isConfirmed)
		})
	}
}

func TestResponsesAfterMaxWaitAcknowledgeNothing(t *testing.T) {
	voters := []uint64{1, 2, 3}
	router := startSurveyedGroup(t, &wire.Group{Voters: voters}, map[uint32][]uint64{1: voters, 2: voters, 3: voters})
	require.Equal(t, []uint32{surveyedGroupID}, router.WaitForTenants(newTestContext(t), router.Maps.Get(), surveyedVersion, time.Nanosecond))
}

// A pause of the caller's virtual machine can separate two responses by any time, which none of its clocks shows.
func TestResponseOfAProcessThatHasRestartedAcknowledgesNothing(t *testing.T) {
	voters := []uint64{1, 2, 3}
	var responseCount atomic.Uint64
	restartFirstNode := func(nodeID uint32, response *wire.WatchTenantsResponse) {
		response.Incarnations = &wire.Greeting{Sender: &wire.Incarnation{NodeId: nodeID}}
		if nodeID == 1 {
			response.Incarnations.Sender.Id = responseCount.Add(1)
		}
	}
	router := startSurveyedGroup(t, &wire.Group{Voters: voters}, map[uint32][]uint64{1: voters, 2: voters}, restartFirstNode)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Equal(t, []uint32{surveyedGroupID}, router.WaitForTenants(ctx, router.Maps.Get(), surveyedVersion, testTimeout))
}

func requireSurveyResults(t *testing.T, router *Router, isAcknowledgementExpected, isConfirmationExpected bool) {
	tenants := clustermap.NewTenants()
	newContext := func(isSuccessExpected bool) context.Context {
		if isSuccessExpected {
			return newTestContext(t)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	pendingGroupIDs := router.WaitForTenants(newContext(isAcknowledgementExpected), router.Maps.Get(), surveyedVersion, testTimeout)
	require.Equal(t, isAcknowledgementExpected, len(pendingGroupIDs) == 0)
	isConfirmed := false
	apply := func(response *wire.WatchTenantsResponse) error { return tenants.Apply(response.Delta) }
	for confirmedCount := range router.ConfirmTenants(newContext(isConfirmationExpected), tenants, apply) {
		isConfirmed = confirmedCount > 0
	}
	require.Equal(t, isConfirmationExpected, isConfirmed)
}

func TestSurveysCountOneProcessOfAReplacedNode(t *testing.T) {
	voters := []uint64{1, 2, 3}
	replaced, successor := &wire.Incarnation{NodeId: 1, Number: 1}, &wire.Incarnation{NodeId: 1, Number: 2}
	for name, test := range map[string]struct {
		responder, knownByPeer      *wire.Incarnation
		rejoinedGroupIDs            []uint32
		isAcknowledged, isConfirmed bool
	}{
		"replaced process":                {replaced, successor, []uint32{surveyedGroupID}, false, false},
		"successor":                       {successor, successor, []uint32{surveyedGroupID}, true, true},
		"successor that has not rejoined": {successor, replaced, nil, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			router := startSurveyedGroup(t, &wire.Group{Voters: voters}, map[uint32][]uint64{1: voters, 2: voters}, func(nodeID uint32, response *wire.WatchTenantsResponse) {
				if nodeID == 1 {
					response.Incarnations, response.RejoinedGroupIds = &wire.Greeting{Sender: test.responder}, test.rejoinedGroupIDs
				} else {
					response.Incarnations = &wire.Greeting{Sender: &wire.Incarnation{NodeId: nodeID}, ControlNodes: []*wire.Incarnation{test.knownByPeer}}
				}
			})
			requireSurveyResults(t, router, test.isAcknowledged, test.isConfirmed)
		})
	}
}
