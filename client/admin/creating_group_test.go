package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

func TestGroupInCreationIsNoOutage(t *testing.T) {
	status := admin.Status{
		PlacementGroups: admin.PlacementGroups{Total: 1},
		Groups:          []admin.Group{{ID: 3, Kind: admin.GroupIndex, Voters: []string{"c0", "c1", "c2"}, IsCreating: true}},
	}
	expected := admin.Health{Level: admin.HealthDegraded, Reasons: []string{"group 3 is being created, and waits for all of its voters [c0 c1 c2]"}}
	require.Equal(t, expected, status.AssessHealth())
}
