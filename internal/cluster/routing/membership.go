package routing

import (
	"cmp"
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// HeartbeatInterval is the time between a node's heartbeats.
	HeartbeatInterval = time.Second

	registerAttemptTimeout  = 2 * time.Second
	heartbeatAttemptTimeout = 500 * time.Millisecond
)

// Register records this process in the root group, and returns a map that contains its incarnation.
// FollowMap must be running.
func (r *Router) Register(ctx context.Context, request *wire.RegisterRequest) (*clustermap.Map, error) {
	request = request.CloneVT()
	request.HistoryPoint = cmp.Or(request.HistoryPoint, r.Maps.Get().GetTrustedPoint())
	// Only a running process can name the current registration, so a delayed request cannot replace its successor.
	response := &wire.RegisterResponse{IsOutdated: true}
	for response.IsOutdated {
		request.ReplacedEpoch = &response.RegisteredEpoch
		var err error
		if response, err = CallLeader(ctx, r, clustermap.RootGroupID, wire.Register, request, registerAttemptTimeout); err != nil {
			if rpc.Classify(err).Code == rpc.CodeConflict {
				r.OnConflict(err)
			}
			return nil, err
		}
	}
	r.FetchOverdueMap(ctx, response.RegisteredEpoch)
	return r.Maps.WaitForEpoch(ctx, response.RegisteredEpoch)
}

// SendHeartbeat tries for one HeartbeatInterval to deliver request to the root leader.
func (r *Router) SendHeartbeat(ctx context.Context, request *wire.HeartbeatRequest) (*wire.HeartbeatResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, HeartbeatInterval)
	defer cancel()
	request = request.CloneVT() // The caller acknowledges only its own reports.
	r.heartbeats.fillRequest(request)
	request.Problems = r.Problems.ListMessages()
	request.HistoryPoint = cmp.Or(request.HistoryPoint, r.Maps.Get().GetTrustedPoint())
	request.UntrustedMapEpoch = r.Maps.Get().GetUntrustedEpoch()
	response, err := CallLeader(ctx, r, clustermap.RootGroupID, wire.Heartbeat, request, heartbeatAttemptTimeout)
	if err == nil && !response.MustRegister {
		r.heartbeats.recordResponse(request, response)
	}
	r.FetchOverdueMap(ctx, response.GetMapEpoch())
	return response, err
}

// KeepRegistered registers a gateway or control node and sends its heartbeats until ctx ends. fill
// adds to each heartbeat, and returns a function, or nil, that is called if the heartbeat is delivered.
func (r *Router) KeepRegistered(ctx context.Context, registration *wire.RegisterRequest, fill func(*wire.HeartbeatRequest) (onDelivered func())) {
	ticker := time.NewTicker(HeartbeatInterval)
	defer ticker.Stop()
	for mustRegister := true; ; {
		if mustRegister {
			_, err := r.Register(ctx, registration)
			mustRegister = err != nil
		}
		request := &wire.HeartbeatRequest{Incarnation: registration.Incarnation}
		onDelivered := fill(request)
		if response, err := r.SendHeartbeat(ctx, request); err == nil {
			mustRegister = response.MustRegister
			if onDelivered != nil && !mustRegister {
				onDelivered()
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
