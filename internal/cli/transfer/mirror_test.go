package transfer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMirrorPutsOnlyChangesAndDeletesOnlyWhatTheInputCovers(t *testing.T) {
	gateway, tenant := startGateway(t)
	root := t.TempDir()
	for name, value := range map[string]string{"same": "1", "changed": "2", "new": "3"} {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(value), 0o600))
	}
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(root, "link")))
	kept := map[string]string{"www/same": "1", "www2/other": "x", "www/.env": "x", "www/a.map": "x", "www/link/file": "x", "www/rewritten": "x"}
	gateway.values, gateway.rewrittenKey = map[string]string{"www/changed": "old", "www/removed": "x", "www/deep/removed": "x"}, "www/rewritten"
	for key, value := range kept {
		gateway.values[key] = value
	}
	options := ImportOptions{Options: newOptions(root), CheckpointDirectory: t.TempDir(), IsMirror: true, Exclude: []string{"*.map"}}

	options.Prefix = "www"
	_, err := Import(t.Context(), tenant, options)
	require.ErrorContains(t, err, "ends with a separator")

	options.Prefix = "www/"
	gateway.refuseKey("www/new")
	_, err = Import(t.Context(), tenant, options)
	require.Error(t, err)
	require.Contains(t, gateway.getValues(), "www/removed", "nothing is deleted before every put has succeeded")

	gateway.refuseKey("")
	summary, err := Import(t.Context(), tenant, options)
	require.NoError(t, err)
	require.EqualValues(t, 2, summary.DeletedCount)
	kept["www/changed"], kept["www/new"] = "2", "3"
	require.Equal(t, kept, gateway.getValues())
	require.EqualValues(t, 2, gateway.putCount.Load())

	summary, err = Import(t.Context(), tenant, options)
	require.NoError(t, err)
	require.Equal(t, &Summary{UnchangedCount: 3}, summary)

	options.Include = []string{"same", "file"} // This selects a key below the link, but not the link.
	_, err = Import(t.Context(), tenant, options)
	require.NoError(t, err)
	require.Equal(t, kept, gateway.getValues())
}

func TestMirrorRefusesAFileAndAnEmptyDirectory(t *testing.T) {
	gateway, tenant := startGateway(t)
	gateway.values = map[string]string{"key": "1"}
	for path, expectedError := range map[string]string{"-": "expects a directory", t.TempDir(): "has no file"} {
		input := strings.NewReader(`[{"key": "other", "value": "1"}]`)
		_, err := Import(t.Context(), tenant, ImportOptions{Options: newOptions(path), Input: input, CheckpointDirectory: t.TempDir(), IsMirror: true})
		require.ErrorContains(t, err, expectedError)
	}
	require.Equal(t, map[string]string{"key": "1"}, gateway.getValues())
}
