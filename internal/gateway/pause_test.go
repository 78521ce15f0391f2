package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

var changesByName = map[string]func(*Operation) error{
	"put": func(o *Operation) error {
		_, err := o.writer.Put([]byte("key"), o.writer.NewUpload([]byte("value")), writepath.Attributes{}, writepath.Options{})
		return err
	},
	"delete": func(o *Operation) error { return o.writer.Delete([]byte("key"), writepath.Options{}) },
	"admin": func(o *Operation) error {
		_, err := o.CallAdmin(&wire.AdminRequest{Method: http.MethodDelete})
		return err
	},
}

// startSurveyedCluster returns a cluster whose gateway has the uptimes of all but silentNodes.
func startSurveyedCluster(t *testing.T, silentNodes map[uint32]bool) (_ *fakeCluster, changeCount *int) {
	changeCount = new(int)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.SilentNodes = silentNodes
		c.PauseCheckRule = &wire.PauseCheckRule{Interval: &wire.ElapsedInterval{Term: 1}, VoterNodeIds: fakecluster.ControlIDs}
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) {
			*changeCount++
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
		c.OnAdmin = func(*wire.AdminRequest) (*wire.AdminResponse, error) {
			*changeCount++
			return &wire.AdminResponse{Status: http.StatusOK}, nil
		}
	})
	delta := &wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel3}}
	for _, node := range c.FirstMap.Nodes {
		delta.Nodes = append(delta.Nodes, node.CloneVT())
		delta.Nodes[len(delta.Nodes)-1].State = wire.NodeState_NODE_STATE_UP
	}
	require.NoError(t, c.Base.Maps.Apply(delta))
	sampled := make(chan struct{})
	c.Base.Router.SurveyUptimes([]uint32{1, 2, 3, 4, 5, 6}, 6-len(silentNodes), func([]*wire.VoterTime) { close(sampled) })
	<-sampled
	return c, changeCount
}

func TestChangeIsRefusedAfterAPauseThatIncludesTheLeader(t *testing.T) {
	for description, test := range map[string]struct {
		pausedNodes, silentNodes map[uint32]bool
		changeNames              []string
	}{
		// The root leader makes this check for an admin change.
		"only a follower runs":   {map[uint32]bool{1: true, 4: true, 5: true, 6: true}, map[uint32]bool{3: true}, []string{"put", "delete"}},
		"only storage nodes run": {map[uint32]bool{1: true, 2: true, 3: true, 4: true}, nil, []string{"put", "delete", "admin"}},
	} {
		for _, name := range test.changeNames {
			t.Run(description+"/"+name, func(t *testing.T) {
				t.Parallel()
				c, changeCount := startSurveyedCluster(t, test.silentNodes)
				sendChange := changesByName[name]
				require.NoError(t, sendChange(c.beginOperation(t)))
				paused := c.beginOperation(t)
				c.RunLocked(func() { c.GatewayPause, c.PausedNodes, *changeCount = time.Hour, test.pausedNodes, 0 })
				err := sendChange(paused)
				require.ErrorContains(t, err, "paused")
				require.Equal(t, apierror.KindUnavailable, apierror.Classify(err).Kind)
				c.RunLocked(func() { require.Zero(t, *changeCount) })
				require.NoError(t, sendChange(c.beginOperation(t)))
			})
		}
	}
}

func TestSilentWitnessesBlockNoChange(t *testing.T) {
	t.Parallel()
	c, _ := startSurveyedCluster(t, map[uint32]bool{4: true, 5: true, 6: true})
	require.NoError(t, changesByName["delete"](c.beginOperation(t)))
	require.NoError(t, changesByName["admin"](c.beginOperation(t)))
}
