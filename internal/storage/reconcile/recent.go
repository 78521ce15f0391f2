package reconcile

import (
	"context"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// runRecentPasses pulls the bodies of the puts since the passes' recent floor. Its lists lack the older bodies, so it
// deletes nothing. It needs no coverage of the key space: each group names its own puts, wherever their keys are now.
func (r *Reconciler) runRecentPasses(ctx context.Context, passes []*pass, epochFloor uint64) {
	query, groupIDs := listQuery{epochFloor: epochFloor, recentFloor: passes[0].recentFloor}, r.config.GetMap().ListIndexGroups()
	answers, isForgotten := make([][]groupAnswer, len(groupIDs)), make([]bool, len(groupIDs))
	r.config.Runtime.RunAll(len(groupIDs), maxConcurrentLists, func(index int) {
		answers[index], isForgotten[index] = r.queryRecentCommits(ctx, groupIDs[index], passes, query)
	})
	for index, current := range passes {
		var references []reference
		current.isComplete = true
		for _, groupAnswers := range answers {
			if index >= len(groupAnswers) {
				current.isComplete = false
				continue
			}
			references = appendReferences(references, groupAnswers[index].encodedReferences)
			current.recordAnswer(groupAnswers[index].snapshot.ListReferencesResponse, query)
		}
		r.Counters.ListedReferences.Add(int64(len(references)))
		current.missing = r.selectAbsent(references)
		slices.SortFunc(current.missing, compareReferences)
		current.missing = slices.Compact(current.missing)
	}
	_, err := r.pullMissing(ctx, passes, allSources)
	for _, current := range passes {
		// Only a full pass can tell a lost body from one that was collected after its key had changed.
		current.needsFullPass = slices.Contains(isForgotten, true) || err == nil && len(current.missing) > 0
		current.isComplete, current.missing = current.isComplete && len(current.missing) == 0, nil
	}
}

// queryRecentCommits asks the group's replicas until one remembers the puts. It reports whether all that answered had
// forgotten some.
func (r *Reconciler) queryRecentCommits(ctx context.Context, groupID uint32, passes []*pass, query listQuery,
) (answers []groupAnswer, isForgotten bool) {
	var prefixes []body.Prefix
	for _, current := range passes {
		prefixes = append(prefixes, current.order.prefix)
	}
	for nodeIDs := r.config.GetMap().OrderReplicaNodes(groupID, r.drawRotation()); ; isForgotten = true {
		answers = r.queryGroup(ctx, groupID, nodeIDs, prefixes, query, r.getListTimeout(passes))
		position := slices.IndexFunc(answers, func(answer groupAnswer) bool {
			return answer.snapshot.LacksRecentCommits || answer.snapshot.EpochFloor < query.epochFloor
		})
		if position < 0 {
			return answers, isForgotten && len(answers) == 0
		}
		nodeIDs = slices.DeleteFunc(nodeIDs, func(nodeID uint32) bool { return nodeID == answers[position].snapshot.NodeID })
	}
}
