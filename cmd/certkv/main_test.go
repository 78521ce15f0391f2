package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/localcluster"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

const (
	// runMainVariable makes the test binary act as certkv, so that commands and nodes run with the race detector too.
	runMainVariable = "CERTKV_TEST_RUN_MAIN"
	testTimeout     = 2 * time.Minute
	// Each test that starts nodes has its own ports.
	keysTestPort, adminTestPort, lifecycleTestPort, deploymentTestPort, declareLostTestPort = 21200, 21300, 21500, 21700, 21800
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// shell runs commands in a temporary working directory, with none of the caller's certkv settings.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
}

func newShell(t *testing.T) shell {
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "CERTKV_") })
	return shell{t, t.TempDir(), append(environment, runMainVariable+"=1", "XDG_CACHE_HOME="+t.TempDir(), "GORACE=atexit_sleep_ms=0 halt_on_error=1")}
}

func (s shell) withVariable(name, value string) shell {
	s.environment = append(slices.Clip(s.environment), name+"="+value)
	return s
}

func (s shell) newCommand(arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(s.t, err)
	command := exec.Command(executable, arguments...)
	command.Dir, command.Env = s.directory, s.environment
	return command
}

func (s shell) execute(input string, arguments ...string) (output, errorOutput string, exitStatus int) {
	var stdout, stderr bytes.Buffer
	command := s.newCommand(arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &stdout, &stderr
	require.NoError(s.t, command.Start())
	timer := time.AfterFunc(2*testTimeout, func() { _ = command.Process.Kill() })
	defer timer.Stop()
	_ = command.Wait()
	return stdout.String(), stderr.String(), command.ProcessState.ExitCode()
}

func (s shell) run(arguments ...string) string {
	s.t.Helper()
	output, errorOutput, exitStatus := s.execute("", arguments...)
	require.Zero(s.t, exitStatus, "certkv %q: %s", arguments, errorOutput)
	return output
}

func (s shell) requireFailure(expectedStatus int, expectedMessage string, arguments ...string) {
	s.t.Helper()
	_, errorOutput, exitStatus := s.execute("", arguments...)
	require.Contains(s.t, errorOutput, expectedMessage, "certkv %q", arguments)
	require.Equal(s.t, expectedStatus, exitStatus, "certkv %q: %s", arguments, errorOutput)
}

func runJSON[Result any](s shell, arguments ...string) (result Result) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.run(append(arguments, "--json")...)), &result))
	return result
}

// reservePorts makes concurrent runs of a test on one machine take turns.
func reservePorts(t *testing.T, firstPort int) {
	unlock, err := fileutil.Lock(filepath.Join(os.TempDir(), fmt.Sprintf("certkv-test-%d-port-%d.lock", os.Getuid(), firstPort)))
	require.NoError(t, err)
	t.Cleanup(unlock)
}

// prepareCluster returns the arguments that start a small cluster in the default directory, and stops it after the test.
func (s shell) prepareCluster(port int) (*localcluster.Cluster, []string) {
	reservePorts(s.t, port)
	cluster := &localcluster.Cluster{Directory: filepath.Join(s.directory, localcluster.DefaultDirectory)}
	s.t.Cleanup(func() {
		if !cluster.Exists() {
			return
		}
		require.NoError(s.t, cluster.Down(context.Background()))
		for _, node := range describeCluster(s.t, cluster).Nodes {
			log, _ := os.ReadFile(node.LogFile)
			if index := bytes.Index(log, []byte("DATA RACE")); index >= 0 {
				s.t.Errorf("%s: %s", node.Name, log[index:])
			}
		}
	})
	return cluster, strings.Fields("cluster up --domains 3 --control-nodes 3 --storage-nodes 3 --gateways 2 --index-groups 2 --placement-groups 16 --port " + strconv.Itoa(port))
}

func (s shell) startCluster(port int) *localcluster.Cluster {
	cluster, arguments := s.prepareCluster(port)
	s.run(append(arguments, "--detach")...)
	return cluster
}

func describeCluster(t *testing.T, cluster *localcluster.Cluster) *localcluster.Description {
	description, err := cluster.Describe()
	require.NoError(t, err)
	return description
}

func connectTenant(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	description := describeCluster(t, cluster)
	tenant, err := client.New(client.Config{Endpoints: description.Gateways, Token: description.Token})
	require.NoError(t, err)
	t.Cleanup(tenant.Close)
	return tenant
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	sh := newShell(t)
	for arguments, expected := range map[string]string{
		"get k":                                "no cluster: start one",
		"get k --cluster-dir absent":           "no local cluster in absent",
		"get":                                  "usage: certkv get KEY",
		"put k v --ttl 0":                      `"0" for "--ttl"`,
		"put k v --if-version 0":               `"0" for "--if-version"`,
		"tenant rename":                        `unknown command "rename"`,
		"tenant set shop --quota 1,5GB":        "expected a size",
		"cluster down":                         "no local cluster",
		"cluster up --domains 2":               "domains is 2; expected 3 to 16",
		"cluster up --port 65500":              "port is 65500",
		"init --dir d c1,rack-a":               "expected NAME,DOMAIN,HOST:PORT",
		"credentials renew --dir d --all":      "authority.json does not exist",
		"storage --credentials c --data-dir d": "--credentials: open c",
	} {
		sh.requireFailure(1, expected, strings.Fields(arguments)...)
	}
	entries, err := os.ReadDir(sh.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
