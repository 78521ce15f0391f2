package control

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

func TestSalvageTakesNoVoterThatTheSavedMapHasReplaced(t *testing.T) {
	c := newStoppedCluster(t, 3)
	member, saved := c.members[0], c.genesis.BuildMap()
	clusterID := member.config.Credentials.Identity.ClusterID
	require.NoError(t, InitializeDirectory(member.directory, member.config.Credentials, c.genesis))
	successors := []uint64{consensus.MakeReplicaID(1, 1), consensus.MakeReplicaID(2, 4), consensus.MakeReplicaID(2, 5)}
	saved.Epoch = 3
	for _, group := range saved.Groups {
		group.Voters, group.ReplicaIds = successors, successors
	}
	require.NoError(t, saveMap(member.directory, clusterID, saved))

	for groupID := range saved.Groups {
		options := SalvageOptions{GroupID: groupID, DataDirectories: []string{member.directory}, OutputDirectory: filepath.Join(t.TempDir(), "salvaged")}
		options.AcceptsRollback = true
		result, err := SalvageGroup(t.Context(), clusterID, options)
		require.NoError(t, err)
		require.Equal(t, successors, result.Voters)
	}
}
