package gateway

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	finalHeartbeatTimeout    = 2 * time.Second
	pendingWritePollInterval = 20 * time.Millisecond
)

// ReportDamage adds the placement groups with failed writes to request, and returns a function that forgets them.
func (g *Gateway) ReportDamage(request *wire.HeartbeatRequest) (onDelivered func()) {
	return g.storage.ReportDamage(request)
}

// SendFinalHeartbeat waits for the third writes of a gateway that serves no more requests, and reports those that
// failed. That spares the cluster a reconciliation at the gateway's next start.
func (g *Gateway) SendFinalHeartbeat(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finalHeartbeatTimeout)
	defer cancel()
	for ctx.Err() == nil {
		request := &wire.HeartbeatRequest{Incarnation: g.Incarnation, IsFinal: true}
		if g.ReportDamage(request); request.PendingWriteAgeMs == 0 {
			if _, err := g.Router.SendHeartbeat(ctx, request); err == nil {
				return
			}
			break
		}
		pace.Sleep(ctx, pendingWritePollInterval)
	}
	g.Logger.Warn("no final heartbeat was delivered, so the storage nodes will check the copies of this gateway's last puts")
}
