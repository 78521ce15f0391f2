// Package archive_test checks the release archive outside the checkout.
package archive_test

import (
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^)#: ]+)[)#]`)
	shellBlockPattern   = regexp.MustCompile("(?s)```sh\n(.*?)```")
)

func runCommand(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.Command(name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestArchiveWorksOutsideTheCheckout(t *testing.T) {
	outputDirectory, unpacked := t.TempDir(), t.TempDir()
	runCommand(t, "../..", "make", "dist", "DIST_NAME=certkv", "DIST_DIRECTORY="+outputDirectory)
	runCommand(t, unpacked, "tar", "--strip-components=1", "-xzf", filepath.Join(outputDirectory, "certkv.tar.gz"))

	require.NoError(t, filepath.WalkDir(unpacked, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		content, err := os.ReadFile(path)
		for _, link := range relativeLinkPattern.FindAllSubmatch(content, -1) {
			_, statErr := os.Stat(filepath.Join(filepath.Dir(path), string(link[1])))
			assert.NoError(t, statErr, "link in %s", path)
		}
		return err
	}))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	readme, err := os.ReadFile(filepath.Join(unpacked, "README.md"))
	require.NoError(t, err)
	script := string(shellBlockPattern.FindSubmatch(readme)[1])
	script = strings.Replace(script, "cluster up", fmt.Sprint("cluster up --port ", listener.Addr().(*net.TCPAddr).Port), 1)
	t.Cleanup(func() { runCommand(t, unpacked, "./certkv", "cluster", "down") })
	require.Regexp(t, `(?s)\nhello, world.*gateway-0`, runCommand(t, unpacked, "env", "-i", "sh", "-ec", script))
}
