package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

func formatStatus(t *testing.T, status *admin.Status) string {
	t.Helper()
	var output strings.Builder
	table := NewTable(&output)
	AddStatus(table, status, false)
	require.NoError(t, table.Flush())
	return output.String()
}

func TestStatusShowsNoUnknownFigureAsZero(t *testing.T) {
	output := formatStatus(t, &admin.Status{
		IsStale:       true,
		UnknownFields: []string{admin.FieldPlacementGroups, admin.FieldMissingBodyCount, admin.FieldRepair, admin.FieldTraffic},
		Nodes:         []admin.Node{{Name: "s1", Role: "storage", State: admin.NodeUnknown, Release: "v1"}},
		Groups:        []admin.Group{{ID: 2, Kind: admin.GroupIndex}},
	})
	for _, expected := range []string{
		"health +critical", "placement groups +unknown", "missing bodies +unknown", "repair +unknown", "traffic +unknown",
		"s1 .*(unknown +){3}v1", "index +none +unknown",
	} {
		require.Regexp(t, expected, output)
	}
}

func TestStatusMarksAPartialCountOfMissingBodies(t *testing.T) {
	status := &admin.Status{MissingBodyCount: 7, PlacementGroups: admin.PlacementGroups{Total: 64}}
	require.Regexp(t, "missing bodies +7", formatStatus(t, status))
	status.PlacementGroups.Unconfirmed = 1
	require.Regexp(t, "missing bodies +at least 7", formatStatus(t, status))
	require.Contains(t, status.ListProblems()[0], "at least 7 bodies are missing")
}

func TestStatusShowsRatesUnderOnePerSecond(t *testing.T) {
	output := formatStatus(t, &admin.Status{Traffic: admin.Traffic{ReadsPerSecond: 1234.4, ErrorsPerSecond: 0.1}})
	require.Contains(t, output, "1234 reads/s, 0 writes/s, 0.1 errors/s")
}

func TestStatusShowsTheIndexMigrationOnlyWhileItRuns(t *testing.T) {
	status := &admin.Status{Groups: []admin.Group{{ID: 2}, {ID: 3}}}
	require.NotContains(t, formatStatus(t, status), "index migration")
	status.Groups[0].UnmigratedKeyCount, status.Groups[1].UnmigratedKeyCount = 5, 7
	require.Regexp(t, "index migration +about 12 keys", formatStatus(t, status))
}
