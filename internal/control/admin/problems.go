package admin

import (
	"context"
	"fmt"
	"net/http"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/control/root"
)

// BuildStatus returns the answer to GET /status, so that the metrics count the same problems.
func (s *Server) BuildStatus(ctx context.Context, leader Leader) *api.Status {
	c := &call{Request: new(http.Request).WithContext(ctx), router: s.router, state: leader.GetState(), leader: leader}
	return c.buildStatus()
}

// BuildStaleStatus is BuildStatus on a replica that knows no root leader. It lacks the Raft groups and the settings.
func (s *Server) BuildStaleStatus(ctx context.Context, state *root.State) *api.Status {
	c := &call{Request: new(http.Request).WithContext(ctx), router: s.router, state: state}
	return c.buildStaleStatus()
}

// listVoterProblems names the groups that the loss of one domain would stop. A removed node is no voter.
func listVoterProblems(status *api.Status) []string {
	domainsByName := map[string]string{}
	for _, node := range status.Nodes {
		domainsByName[node.Name] = node.Domain
	}
	var groupIDs []uint32
	for _, group := range status.Groups {
		domains := map[string]bool{}
		for _, name := range group.Voters {
			if domain, isListed := domainsByName[name]; isListed {
				domains[domain] = true
			}
		}
		if len(domains) < clustermap.MinControlDomainCount {
			groupIDs = append(groupIDs, group.ID)
		}
	}
	if len(groupIDs) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("groups %v have voters in fewer than %d domains, so one domain's outage stops them; add a control node in another domain",
		groupIDs, clustermap.MinControlDomainCount)}
}
