package gateway

import (
	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/cluster/affinity/layout"
	"github.com/corvane/certkv/internal/cluster/clustermap"
)

// FindAffinity reports false until the root leader has answered a request report. An admin token acts for many
// tenants, so it prefers no gateway.
func (o *Operation) FindAffinity(tenant clustermap.Account) (preferred affinity.Range, ok bool) {
	latest := o.gateway.affinityLayout.Load()
	if latest == nil || o.adminTokenID != "" {
		return affinity.AllGateways, latest != nil
	}
	return layout.FindRange(latest, o.gateway.Maps.Get(), tenant), true
}
