package indexclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const testGroupID = 2

func TestQuorumCountsOnlyTheLeadersVotersInItsTerm(t *testing.T) {
	response := &wire.LookupResponse{Term: 5, Voters: []uint64{1, 2, 3, 4, 5}}
	second := &wire.ReplicaTerm{GroupId: testGroupID, ReplicaId: 2, Term: 5}
	require.True(t, hasQuorumInTerm(testGroupID, 1, response, []*wire.ReplicaTerm{second, {GroupId: testGroupID, ReplicaId: 3, Term: 5}}))
	for name, third := range map[string]*wire.ReplicaTerm{
		"the same voter again": second,
		"the leader itself":    {GroupId: testGroupID, ReplicaId: 1, Term: 5},
		"a newer term":         {GroupId: testGroupID, ReplicaId: 3, Term: 6},
		"another group":        {GroupId: 9, ReplicaId: 3, Term: 5},
		"another generation":   {GroupId: testGroupID, ReplicaId: 1<<32 | 3, Term: 5},
	} {
		require.False(t, hasQuorumInTerm(testGroupID, 1, response, []*wire.ReplicaTerm{second, third}), name)
	}
}
