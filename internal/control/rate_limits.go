package control

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (n *controlNode) shareRateLimits(_ context.Context, call *rpc.Incoming, report *wire.RateReport) (*wire.RateShares, error) {
	current, err := n.getLeader()
	if err != nil {
		return nil, err
	}
	return current.rateLimits.RecordUsage(call.Peer.NodeID, report, time.Now()), nil
}
