package inflight

import (
	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/cluster/affinity/layout"
	"github.com/corvane/certkv/internal/cluster/clustermap"
)

// FindAffinity reports false until the root leader has answered a request report. An admin token acts for many
// tenants, so it prefers no gateway.
func (r *Request) FindAffinity(tenant clustermap.Account) (preferred affinity.Range, ok bool) {
	latest := r.admitter.affinityLayout.Load()
	if latest == nil || r.adminTokenID != "" {
		return affinity.AllGateways, latest != nil
	}
	return layout.FindRange(latest, r.admitter.Maps.Get(), tenant), true
}
