package routing

import (
	"context"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// FetchLaterGeneration fetches the map of a control node that has announced epoch, if that has a later generation.
// FollowMap would stay with voters that were declared lost but still have a leader. The address comes from this
// node's map, so a copy of the cluster cannot supply its own.
func (r *Router) FetchLaterGeneration(ctx context.Context, nodeID uint32, epoch uint64) error {
	current := r.Maps.Get()
	if wire.GetRecoveryGeneration(epoch) <= wire.GetRecoveryGeneration(current.Epoch) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, firstPollSlack)
	defer cancel()
	_, err := r.FetchMap(ctx, current.GetTarget(nodeID), 0)
	return err
}
