package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/discovery"
)

func TestBenchRefusesInvalidFlags(t *testing.T) {
	for expected, arguments := range map[string][]string{
		`shard is "2/2"`:           {"--shard=2/2"},
		`--start-at is "noon"`:     {"--start-at=noon"},
		"rate is -5":               {"--rate=100,-5"},
		"duration is 0s":           {"--duration=0s"},
		"requires --state":         {"--preload-only"},
		"none of the others":       {"--rate=100", "--find-max-rate"},
		"neither shards":           {"--find-max-rate", "--shard=0/2"},
		`endpoint is "not-an-url"`: nil,
	} {
		command := newBenchCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(arguments, "--workload=../../workloads/put-only.json", "--endpoints=not-an-url"))
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected)
	}
}

func TestBenchFailsForReportWithWrongAnswer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 1, "workload": {}, "shard": {"count": 1}, "wrong_answer_count": 2}`), 0o600))
	command := newBenchCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{"merge", path})
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "void: 2 wrong answers")
}

func TestBenchUsesClusterDirectoryVariable(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(discovery.EndpointsVariable, "")
	t.Setenv(discovery.ClusterDirectoryVariable, directory)
	require.ErrorContains(t, new(benchFlags).resolveCluster(), directory)
}
