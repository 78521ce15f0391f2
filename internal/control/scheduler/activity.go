package scheduler

import "github.com/corvane/certkv/internal/cluster/wire"

// ListGatewayStats returns the last report of each gateway that is up. The caller must not change them.
func (s *Scheduler) ListGatewayStats() (stats []*wire.GatewayStats) {
	for _, node := range s.nodes {
		if node.isUp() && node.gateway != nil {
			stats = append(stats, node.gateway)
		}
	}
	return stats
}
