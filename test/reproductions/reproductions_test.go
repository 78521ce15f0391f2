package reproductions

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/test/testcluster"
)

const (
	scriptTimeout = "15m"
	// A script's last line starts with one of these, or else its setup has failed.
	passPrefix  = "PASS: "
	faultPrefix = "FAULT: "
)

var selection = flag.String("scripts", "",
	`"open" runs the scripts of expected_failures.txt, "correctness" also those on losses, wrong answers and leaks, and "all" every script`)

// A script mostly waits, and uses about a quarter of a core.
var jobCount = flag.Int("jobs", 3+runtime.NumCPU()*3/4, "number of scripts that run at once")

var durationPattern = regexp.MustCompile(`[Tt]akes (?:about )?(\d+) minutes`)

var releasedCommits = []string{"33f4980", "77eb4b2", "33871786"}

// exclusiveScripts need an idle machine, or use up a limit of the kernel that all clusters share.
var exclusiveScripts = []string{
	"domain_loss_overloads_control_links", "reconcile_overloads_control_links",
	"node_loss_under_load", "domain_loss_under_load",
	"starved_gateway_fails_late", "pipelining_expires_requests", "result_table_blocks_other_tenants",
}

// loadDirectory holds the scripts that saturate several cores. They run one at a time, and only with -scripts all.
const loadDirectory = "load"

// progressDirectories hold the scripts whose faults cost time. The other directories are about correctness.
var progressDirectories = []string{"availability", "repair", loadDirectory}

// additionalCorrectnessScripts are in progressDirectories, but fail on deleted data or a wrong answer too.
var additionalCorrectnessScripts = []string{
	"wrong_replica_stops_group", "kept_replica_overrides_successor", "missing_temporary_directory_truncates_list",
	"node_remove_succeeds_without_removal", "null_metadata_retry_refused_after_upgrade",
	"readded_voter_deletes_restored_replicas", "restore_leaves_range_unrouted", "restored_voter_deletes_replicas",
}

// isCorrectnessScript omits the scripts that measure latency, because their verdict depends on the machine's load.
func isCorrectnessScript(t *testing.T, path string) bool {
	name := getScriptName(path)
	if slices.Contains(progressDirectories, filepath.Dir(path)) {
		return slices.Contains(additionalCorrectnessScripts, name)
	}
	return !slices.Contains(exclusiveScripts, name) && !strings.Contains(readText(t, path), "Probes(")
}

func isExclusiveScript(path string) bool {
	return filepath.Dir(path) == loadDirectory || slices.Contains(exclusiveScripts, getScriptName(path))
}

func getScriptName(path string) string { return strings.TrimSuffix(filepath.Base(path), ".py") }

// listScripts omits the modules that scripts import.
func listScripts(t *testing.T) []string {
	paths, err := filepath.Glob("*/*.py")
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return !strings.Contains(readText(t, path), "run_scenario(") })
}

// readStatedMinutes returns the duration in a script's docstring, or 0. A long script that started last would prolong the run.
func readStatedMinutes(t *testing.T, path string) int {
	match := durationPattern.FindStringSubmatch(readText(t, path))
	if match == nil {
		return 0
	}
	minutes, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	return minutes
}

func listExpectedFailures(t *testing.T) []string {
	return strings.Fields(readText(t, "expected_failures.txt"))
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestEachExpectedFailureHasAScriptAndAKnownIssue(t *testing.T) {
	paths, knownIssues := listScripts(t), readText(t, "../../docs/known-issues.md")
	for _, name := range listExpectedFailures(t) {
		require.True(t, slices.ContainsFunc(paths, func(path string) bool { return getScriptName(path) == name }), "no script has name=%s", name)
		require.True(t, strings.Contains(knownIssues, "`"+name+"`"), "known-issues.md has no known issue with name=%s", name)
	}
}

func TestEachListedNameHasAScript(t *testing.T) {
	var names []string
	for _, path := range listScripts(t) {
		names = append(names, getScriptName(path))
	}
	require.Subset(t, names, slices.Concat(exclusiveScripts, additionalCorrectnessScripts))
}

func TestScripts(t *testing.T) {
	if *selection == "" {
		t.Skip("runs with make test-open-bugs, make test-correctness and make test-reproductions")
	}
	require.Contains(t, []string{"open", "correctness", "all"}, *selection)
	environment, expectedFailures := buildEnvironment(t), listExpectedFailures(t)
	paths := slices.DeleteFunc(listScripts(t), func(path string) bool {
		if filepath.Dir(path) == loadDirectory {
			return *selection != "all"
		}
		isSelected := *selection == "all" || slices.Contains(expectedFailures, getScriptName(path)) ||
			*selection == "correctness" && isCorrectnessScript(t, path)
		return !isSelected
	})
	slices.SortStableFunc(paths, func(a, b string) int { return readStatedMinutes(t, b) - readStatedMinutes(t, a) })
	exclusivePaths := make(chan string, len(paths))
	t.Run("concurrent", func(t *testing.T) {
		var scripts errgroup.Group // Unlike t.Parallel, it starts them in order.
		scripts.SetLimit(*jobCount)
		for _, path := range paths {
			name := getScriptName(path)
			if isExclusiveScript(path) {
				exclusivePaths <- path
				continue
			}
			checkScript := func(t *testing.T) {
				if result := runScript(t, path, environment); result.hasVerdict() {
					result.checkVerdict(t, slices.Contains(expectedFailures, name))
				} else {
					t.Logf("the script runs again without other load: %s", result.lastLine)
					exclusivePaths <- path
				}
			}
			scripts.Go(func() error { t.Run(name, checkScript); return nil })
		}
		require.NoError(t, scripts.Wait())
	})
	close(exclusivePaths)
	t.Run("exclusive", func(t *testing.T) {
		for path := range exclusivePaths {
			name := getScriptName(path)
			t.Run(name, func(t *testing.T) {
				result := runScript(t, path, environment)
				if !result.hasVerdict() && isExclusiveScript(path) {
					t.Logf("the script runs again: %s", result.lastLine)
					result = runScript(t, path, environment)
				}
				result.checkVerdict(t, slices.Contains(expectedFailures, name))
			})
		}
	})
}

func buildEnvironment(t *testing.T) []string {
	moduleDirectory, binary := testcluster.FindModuleDirectory(t), filepath.Join(t.TempDir(), "certkv")
	require.NoError(t, testcluster.BuildBinary(moduleDirectory, binary))
	require.NoError(t, os.Chmod(filepath.Dir(filepath.Dir(binary)), 0o755)) // One script runs it as another user.
	environment := os.Environ()
	for _, commit := range releasedCommits {
		environment = append(environment, "CERTKV_"+strings.ToUpper(commit)+"_BINARY="+testcluster.BuildRelease(t, commit))
	}
	return append(environment, "CERTKV_CHECKOUT="+moduleDirectory, "CERTKV_BINARY="+binary, "CERTKV_CLOCK_BINARY="+testcluster.BuildClockBinary(t),
		"PYTHONPATH="+filepath.Join(moduleDirectory, "test/reproductions"), "PYTHONDONTWRITEBYTECODE=1")
}

type scriptResult struct{ output, lastLine string }

func runScript(t *testing.T, path string, environment []string) scriptResult {
	if strings.Contains(readText(t, path), "a loop device") {
		testcluster.RequireLoopDevices(t)
	}
	output, err := testcluster.RunIsolatedCommand(environment, "timeout", "--kill-after=1m", scriptTimeout, "python3", path)
	if err != nil {
		require.ErrorAs(t, err, new(*exec.ExitError))
	}
	text := strings.TrimSpace(string(output))
	return scriptResult{text, text[strings.LastIndexByte(text, '\n')+1:]}
}

func (r scriptResult) hasVerdict() bool {
	return strings.HasPrefix(r.lastLine, passPrefix) || strings.HasPrefix(r.lastLine, faultPrefix)
}

func (r scriptResult) checkVerdict(t *testing.T, isFailureExpected bool) {
	switch hasPassed := strings.HasPrefix(r.lastLine, passPrefix); {
	case !r.hasVerdict(), !hasPassed && !isFailureExpected:
		t.Fatal(r.output)
	case !hasPassed:
		t.Logf("expected failure: %s", r.lastLine)
	case isFailureExpected: // Many open bugs depend on timing.
		t.Logf("the expected failure did not occur in this run: %s", r.lastLine)
	default:
		t.Log(r.lastLine)
	}
}
