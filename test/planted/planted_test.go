package planted

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// substitution replaces text that occurs exactly once in a file under internal/. When the product's
// code changes, update the text so that it plants the same defect.
type substitution struct{ file, original, replacement string }

type defect struct {
	name          string
	substitutions []substitution
	// scenario is the test in test/fault that must report one of expected, or pass if that is empty.
	scenario string
	expected []history.Promise
}

// The full suite takes long, so this test reports at once that a quoted line of the product has changed.
func TestSubstitutionsMatchTheProduct(t *testing.T) {
	moduleDirectory := testcluster.FindModuleDirectory(t)
	for _, planted := range defects {
		writeOverlay(t, moduleDirectory, t.TempDir(), planted.substitutions)
	}
	for _, planted := range simulatedDefects {
		writeOverlay(t, moduleDirectory, t.TempDir(), []substitution{planted.defect})
	}
	for _, removed := range removedSafeguards {
		writeOverlay(t, moduleDirectory, t.TempDir(), []substitution{removed.removal})
	}
}

func TestScenariosCatchPlantedDefects(t *testing.T) {
	testcluster.RequireFullSuite(t)
	moduleDirectory := testcluster.FindModuleDirectory(t)
	for _, planted := range defects {
		t.Run(planted.name, func(t *testing.T) {
			testcluster.AcquireSlot(t)
			directory := t.TempDir()
			binary := filepath.Join(directory, "certkv")
			require.NoError(t, testcluster.BuildBinary(moduleDirectory, binary, "-overlay", writeOverlay(t, moduleDirectory, directory, planted.substitutions)))

			command := exec.Command("go", "test", "-tags", "faulttest", "-count=1", "-v", "-run", "^"+planted.scenario+"$", "./test/fault")
			command.Dir, command.Env = moduleDirectory, append(os.Environ(), testcluster.BinaryVariable+"="+binary, "TMPDIR="+directory)
			output, err := command.CombinedOutput()
			if err == nil && strings.Contains(string(output), "--- SKIP") {
				t.Skipf("%s", output)
			}
			if len(planted.expected) == 0 {
				require.NoError(t, err, "%s", output)
				return
			}
			require.Error(t, err, "%s passed with the defect:\n%s", planted.scenario, output)
			report := regexp.MustCompile(`violated promises: \[[^]]*\]`).FindString(string(output))
			isReported := slices.ContainsFunc(planted.expected, func(promise history.Promise) bool { return strings.Contains(report, string(promise)) })
			require.True(t, isReported, "%s failed without reporting %s:\n%s", planted.scenario, planted.expected, output)
			t.Logf("%s: %s", planted.scenario, report)
		})
	}
}

// writeOverlay writes the changed files and their overlay to outputDirectory, and returns the overlay's path.
func writeOverlay(t *testing.T, moduleDirectory, outputDirectory string, substitutions []substitution) string {
	replacements := map[string]string{}
	for i, change := range substitutions {
		path := filepath.Join(moduleDirectory, "internal", change.file)
		source := path
		if changed, ok := replacements[path]; ok {
			source = changed
		}
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(content), change.original), "occurrences of %q in %s", change.original, change.file)
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("substitution-%d.go", i))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(content), change.original, change.replacement, 1)), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, encoded, 0o600))
	return overlayPath
}
