package node

import (
	"context"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (b *Base) probeNodes(ctx context.Context, _ *rpc.Incoming, request *wire.NodeList) (*wire.NodeList, error) {
	return &wire.NodeList{NodeIds: b.Router.ProbeNodes(ctx, request.NodeIds)}, nil
}
