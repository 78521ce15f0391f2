package admin

import (
	"fmt"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// listSuspensions describes the groups that have a leader but serve no key. The root group may not know of them yet.
func listSuspensions(groupIDs []uint32, allStats []*wire.GetGroupStatsResponse) (problems []string) {
	for index, stats := range allStats {
		if stats.GetIsSuspended() {
			problems = append(problems, fmt.Sprintf("group %d was salvaged or has lost voters; it serves again once the root leader "+
				"has rebuilt the routes", groupIDs[index]))
		}
	}
	return problems
}
