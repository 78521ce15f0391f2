package transfer

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryImportNamesAPatternWithoutAMatch(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"a.js", "a.map", "secrets.txt"} {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), nil, 0o600))
	}
	_, tenant := startGateway(t)
	var messages strings.Builder
	options := ImportOptions{
		Options: newOptions(root), CheckpointDirectory: t.TempDir(),
		Include: []string{"*.js", "*.css", "*.txt"}, Exclude: []string{"*.map", "a.m*", "secret.txt"},
	}
	options.Messages = &messages
	_, err := Import(t.Context(), tenant, options)
	require.NoError(t, err)
	require.Contains(t, messages.String(), `no path matches the pattern "**/*.css"`)
	require.Contains(t, messages.String(), `no path matches the pattern "**/secret.txt"`)
	require.Equal(t, 2, strings.Count(messages.String(), "no path matches"), messages.String())
}

func TestDirectoryImportSelectsFiles(t *testing.T) {
	root := filepath.Join(t.TempDir(), ".site")
	for _, name := range strings.Fields(".env .git/config .well-known/.key .well-known/a index.html js/.htaccess js/a.js js/a.map") {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), nil, 0o600))
	}
	for _, selection := range []struct{ include, exclude, expectedKeys, expectedError string }{
		{"", "", ".well-known/a index.html js/a.js js/a.map", ""},
		{"**", "*.map .well-known/", "index.html js/a.js", ""},
		{"js", "", "js/a.js js/a.map", ""},
		{"*.{js,html} .htaccess", "/index.html", "js/.htaccess js/a.js", ""},
		{"./.git/config", "", ".git/config", ""},
		{"* .*", ".git js/**", ".env .well-known/.key .well-known/a index.html", ""},
		{"*.css", "", "", "hidden, excluded or not included"},
		{"", "[", "", "expected a glob"},
	} {
		gateway, tenant := startGateway(t)
		var messages strings.Builder
		options := ImportOptions{
			Options: newOptions(root), CheckpointDirectory: t.TempDir(),
			Include: strings.Fields(selection.include), Exclude: strings.Fields(selection.exclude),
		}
		options.Messages = &messages
		_, err := Import(t.Context(), tenant, options)
		require.Equal(t, selection.expectedKeys, strings.Join(slices.Sorted(maps.Keys(gateway.getValues())), " "), selection)
		if selection.expectedError != "" {
			require.ErrorContains(t, err, selection.expectedError)
			continue
		}
		require.NoError(t, err)
		if selection.include == "" {
			for _, name := range []string{".env", ".git", ".well-known/.key", "js/.htaccess"} {
				require.Equal(t, 1, strings.Count(messages.String(), name+": hidden"), name)
			}
		}
	}
}
