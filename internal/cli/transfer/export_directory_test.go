package transfer

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readTree gives a directory the value "/".
func readTree(t *testing.T, root string) map[string]string {
	values := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		value := []byte("/")
		if err == nil && !entry.IsDir() {
			value, err = os.ReadFile(filepath.Join(root, name))
		}
		values[name] = string(value)
		return err
	}))
	delete(values, ".")
	return values
}

func TestExportToADirectoryContinuesWithTheCurrentValues(t *testing.T) {
	gateway, tenant := startGateway(t)
	parent := t.TempDir()
	gateway.values = map[string]string{"other": "x", "www/a": "1", "www/b": "old", "www/c/removed": "x", "www/d/é e": "", "www/z": "5"}
	options := newOptions(parent + "/site/")
	options.Prefix, options.Concurrency = "www/", 1
	gateway.refuseKey("www/z")
	_, err := Export(t.Context(), tenant, options)
	require.ErrorContains(t, err, "the same command continues")
	require.NoDirExists(t, options.Path)

	gateway.refuseKey("")
	gateway.values["www/b"], gateway.values["www/c"] = "2", "3"
	delete(gateway.values, "www/c/removed")
	require.NoError(t, os.Mkdir(options.Path, 0o700))
	summary, err := Export(t.Context(), tenant, options)
	require.NoError(t, err)
	require.Equal(t, &Summary{KeyCount: 3, ValueBytes: 3, ResumedCount: 2}, summary)
	expected := map[string]string{"site": "/", "site/a": "1", "site/b": "2", "site/c": "3", "site/d": "/", "site/d/é e": "", "site/z": "5"}
	require.Equal(t, expected, readTree(t, parent))

	_, err = Export(t.Context(), tenant, options)
	require.ErrorContains(t, err, "is not empty")
	require.Equal(t, expected, readTree(t, parent))
}

func TestExportToADirectoryRefusesKeysThatCannotBeFiles(t *testing.T) {
	for _, key := range []string{"../outside", "/absolute", "b//c", "b/", ".", "b/./c", "b\x00", strings.Repeat("x", 256), "a/child"} {
		gateway, tenant := startGateway(t)
		gateway.values = map[string]string{"a": "1", key: "2"}
		parent := t.TempDir()
		_, err := Export(t.Context(), tenant, newOptions(parent+"/site/"))
		require.ErrorContains(t, err, "nothing was exported", "key %q", key)
		require.Empty(t, readTree(t, parent))
	}
}
