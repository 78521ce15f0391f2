package httpapi

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

const scrapeTargetsPath = "/v1/admin/scrape-targets"

var scrapedRoles = map[wire.Role]credentials.Role{wire.Role_ROLE_CONTROL: credentials.RoleControl, wire.Role_ROLE_STORAGE: credentials.RoleStorage}

// targetGroup is an element of Prometheus's HTTP service discovery format.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// serveScrapeTargets lists every control and storage node as /metrics?node=NAME at the address that the
// caller used. It reads the gateway's own map, so that discovery works while the root group has no leader.
func (s *server) serveScrapeTargets(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	if _, err := plainGetRoute.CheckRequest(exchange); err != nil {
		return err
	}
	groups := []targetGroup{}
	for _, node := range s.gateway.Maps.Get().Nodes {
		if role, ok := scrapedRoles[node.Role]; ok && node.State != wire.NodeState_NODE_STATE_REMOVED {
			groups = append(groups, targetGroup{
				Targets: []string{string(exchange.Target.Host)},
				Labels:  map[string]string{"__param_node": node.Name, "instance": node.Name, "node_role": string(role), "domain": node.Domain},
			})
		}
	}
	slices.SortFunc(groups, func(a, b targetGroup) int { return cmp.Compare(a.Labels["instance"], b.Labels["instance"]) })
	if err := operation.CheckRevocation(httpio.GetBearerToken(exchange)); err != nil {
		return err
	}
	return httpio.WriteJSON(exchange, http.StatusOK, groups)
}
