package control

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/incarnation"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// incumbentTimeout is below the timeout of a registration attempt, and the one after which a node is suspected.
	incumbentTimeout      = routing.HeartbeatInterval * 7 / 4
	incumbentPollInterval = 50 * time.Millisecond
)

// checkIncumbent refuses the registration of a storage node or gateway while the registered process sends heartbeats.
// Control nodes are admitted in the handshake, and a storage node has itself probed the address that it advertises.
func (n *controlNode) checkIncumbent(ctx context.Context, current *leader, request *wire.Node) error {
	incumbent := current.GetState().Map.Nodes[request.Id]
	if incumbent == nil || incumbent.Incarnation == request.Incarnation || request.Role == wire.Role_ROLE_CONTROL ||
		request.Role == wire.Role_ROLE_STORAGE && incumbent.Address == request.Address {
		return nil
	}
	for start := time.Now(); current.isCurrent(); {
		current.mutex.Lock()
		silentSince, heartbeatAt := current.scheduler.GetContactTimes(current.GetState(), request.Id, time.Now())
		current.mutex.Unlock()
		switch {
		case current.GetState().Map.Nodes[request.Id].GetIncarnation() == request.Incarnation:
			return nil // An earlier attempt has succeeded.
		case heartbeatAt.After(start):
			return incarnation.NewInUseError(incumbent.Name, incumbent.Address)
		case time.Since(silentSince) >= incumbentTimeout:
			return nil
		case !pace.Sleep(ctx, incumbentPollInterval):
			return ctx.Err()
		}
	}
	return n.newNotLeaderError()
}
