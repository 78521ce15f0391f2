package control

import (
	"context"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/rangemove"
)

func (n *controlNode) finishHandover(ctx context.Context, _ *rpc.Incoming, request *wire.FinishHandoverRequest) (*wire.MoveProgress, error) {
	progress, err := n.Index.GetMove(request.GroupId)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout)
	defer cancel()
	return rangemove.FinishHandover(ctx, rangemove.NewRemoteGroups(n.Router), request, progress)
}
