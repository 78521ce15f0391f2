package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestSurvivorsAreVotersWithState(t *testing.T) {
	empty := &wire.ReplicaMembership{}
	stable := &wire.ReplicaMembership{Index: 1, Voters: []uint64{1, 2, 3}}
	joint := &wire.ReplicaMembership{Index: 2, Voters: []uint64{1, 2, 3, 4, 5, 6}, LeavingVoters: []uint64{1, 2, 3}}
	changed := &wire.ReplicaMembership{Index: 3, Voters: []uint64{4, 5, 6}}
	for name, test := range map[string]struct {
		reports  membershipReports
		expected []uint32
	}{
		"replicas that were never added": {membershipReports{4: empty, 5: empty}, nil},
		"a voter with an empty disk":     {membershipReports{1: empty}, nil},
		"a learner":                      {membershipReports{4: stable}, nil},
		"a voter and a learner":          {membershipReports{3: stable, 4: stable}, []uint32{3}},
		"a leaving voter":                {membershipReports{1: joint}, nil},
		"voters of both halves":          {membershipReports{1: joint, 4: stable}, []uint32{1, 4}},
		"removed voters":                 {membershipReports{1: stable, 2: changed}, nil},
	} {
		require.Equal(t, test.expected, test.reports.listSurvivors(), name)
	}
}
