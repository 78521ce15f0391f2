package node

import (
	"context"

	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

func (b *Base) probeNodes(ctx context.Context, _ *rpc.Incoming, request *wire.NodeList) (*wire.NodeList, error) {
	return &wire.NodeList{NodeIds: b.Router.ProbeNodes(ctx, request.NodeIds)}, nil
}
