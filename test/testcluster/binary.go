package testcluster

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// BinaryVariable names the environment variable that selects a prebuilt certkv binary.
const BinaryVariable = "CERTKV_TEST_BINARY"

// sharedBinary is built once per test process, and removed by RunMain.
var sharedBinary struct {
	once      sync.Once
	directory string
	err       error
}

// RunMain is the TestMain of a package that uses this one.
func RunMain(m *testing.M) {
	m.Run()
	if sharedBinary.directory != "" {
		_ = os.RemoveAll(sharedBinary.directory)
	}
}

// RequireFullSuite skips the test unless it was built by `make fault-test`.
func RequireFullSuite(t *testing.T) {
	if !IsFullSuite {
		t.Skip("runs with -tags faulttest (make fault-test)")
	}
}

// FindModuleDirectory returns the directory that holds go.mod.
func FindModuleDirectory(t testing.TB) string {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	require.NoError(t, err)
	return filepath.Dir(strings.TrimSpace(string(output)))
}

// BuildBinary builds cmd/certkv as `make build` does, with additional flags.
func BuildBinary(moduleDirectory, outputPath string, flags ...string) error {
	command := exec.Command("go", append(append([]string{"build", "-trimpath", "-o", outputPath}, flags...), "./cmd/certkv")...)
	command.Dir, command.Env = moduleDirectory, append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}

func getBinary(t testing.TB) string {
	if path := os.Getenv(BinaryVariable); path != "" {
		return path
	}
	sharedBinary.once.Do(func() {
		moduleDirectory := FindModuleDirectory(t)
		recordSourceFiles(moduleDirectory)
		if sharedBinary.directory, sharedBinary.err = os.MkdirTemp("", "certkv-binary-"); sharedBinary.err == nil {
			sharedBinary.err = BuildBinary(moduleDirectory, filepath.Join(sharedBinary.directory, "certkv"))
		}
	})
	require.NoError(t, sharedBinary.err)
	return filepath.Join(sharedBinary.directory, "certkv")
}

// recordSourceFiles opens the product's directories. The test cache tracks what this process opens,
// but not what `go build` reads, and would otherwise reuse a result after the product has changed.
func recordSourceFiles(moduleDirectory string) {
	for _, name := range []string{"cmd", "client", "internal"} {
		_ = filepath.WalkDir(filepath.Join(moduleDirectory, name), func(string, fs.DirEntry, error) error { return nil })
	}
}
