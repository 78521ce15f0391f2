package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyFlagSelectsNoDefault(t *testing.T) {
	for _, arguments := range [][]string{
		{"delete-prefix", "--all", "--token-file"}, {"delete-prefix", "--all", "--endpoints"}, {"delete", "key", "--cluster-dir"},
		{"restore", "repository", "--tenant"}, {"restore", "repository", "--prefix"}, {"restore", "repository", "--into"},
		{"range", "move", "--group", "2", "--tenant"}, {"cluster", "down", "--dir"}, {"put", "key", "--file"}, {"import", "site", "--prefix"},
	} {
		root := newRootCommand(nil)
		root.SetArgs(append(arguments, ""))
		require.ErrorContains(t, root.Execute(), arguments[len(arguments)-1]+" is empty")
	}
}

func TestFractionOfAnExpiryIsRoundedUp(t *testing.T) {
	var expiresAt unixTime
	require.NoError(t, expiresAt.Set("1970-01-01T00:00:07.1Z"))
	require.EqualValues(t, 8, expiresAt)
}
