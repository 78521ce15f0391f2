package gateway

import "github.com/corvane/certkv/internal/cluster/wire"

// ReportDamage adds the placement groups with failed writes to request, and returns a function that forgets them.
func (g *Gateway) ReportDamage(request *wire.HeartbeatRequest) (onDelivered func()) {
	return g.storage.ReportDamage(request)
}
