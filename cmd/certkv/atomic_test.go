package main

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func checkIncrementsAndAtomicWrites(t *testing.T, sh shell) {
	sh.run("increment", "count", "--ttl", "1h")
	counter := runJSON[client.Counter](sh, "increment", "count", "--by", "-010")
	require.EqualValues(t, -9, counter.Value)

	write := `{"checks": [{"key": "count", "version": "` + strconv.FormatUint(counter.Version, 10) + `"}],
		"puts": [{"key": "total", "value": "é", "ttl": 60, "metadata": [1]}], "deletes": ["count"]}`
	requireExit := func(input string, expectedStatus int, expectedText string) {
		output, errorOutput, exitStatus := sh.execute(input, "atomic")
		require.Equal(t, expectedStatus, exitStatus, errorOutput)
		require.Contains(t, output+errorOutput, expectedText)
	}
	requireExit(write, 1, "--atomic-writes")
	require.Contains(t, sh.run("tenant", "set", "default", "--atomic-writes"), "atomic writes")
	requireExit(`{"put": []}`, 1, `"put"`)
	requireExit(write, 0, "version")
	requireExit(write, 4, `key "count"`)
	require.Equal(t, "é", sh.run("get", "total"))
	sh.requireFailure(1, "value_not_integer", "increment", "total")
	sh.run("delete", "total")
}
