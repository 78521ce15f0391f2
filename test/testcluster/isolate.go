package testcluster

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	isolatedVariable = "CERTKV_TEST_ISOLATED"
	coresPerCluster  = 4
)

// clusterSlots bounds the tests of this process that run at once.
var clusterSlots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/coresPerCluster))

// AcquireSlot makes t a parallel test, and waits until the machine has cores for another cluster.
func AcquireSlot(t *testing.T) {
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
}

// RunIsolated runs body in a copy of the test process that has its own network, mount and process
// namespaces. Firewall rules and mounts then affect nothing else, and no node outlives the test.
// Where the system grants no namespaces, body runs in this process, and is skipped if it needs them.
func RunIsolated(t *testing.T, body func()) {
	if isIsolated() {
		body()
		return
	}
	AcquireSlot(t)
	if output, err := newIsolatedCommand("true").CombinedOutput(); err != nil {
		t.Logf("running without namespaces: %v: %s", err, output)
		body()
		return
	}
	arguments := []string{os.Args[0], "-test.v", "-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") || set.Name == "test.timeout" {
			arguments = append(arguments, "-"+set.Name+"="+set.Value.String())
		}
	})
	output, err := RunIsolatedCommand(append(os.Environ(), isolatedVariable+"=1", BinaryVariable+"="+getBinary(t)), arguments...)
	t.Logf("\n%s", output)
	require.NoError(t, err)
	if bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")) {
		t.SkipNow()
	}
	require.Contains(t, string(output), "--- PASS: "+t.Name()+" ", "the isolated process did not run the test")
}

// RunIsolatedCommand returns the combined output of a command that has its own network, mount and process namespaces.
func RunIsolatedCommand(environment []string, arguments ...string) ([]byte, error) {
	command := newIsolatedCommand(arguments...)
	command.Env = environment
	// Pdeathsig follows the thread that starts the command, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return command.CombinedOutput()
}

func isIsolated() bool { return os.Getenv(isolatedVariable) != "" }

// newIsolatedCommand keeps a shell as process 1, so that the command's signals have their usual effect.
func newIsolatedCommand(arguments ...string) *exec.Cmd {
	flags := []string{"--net", "--mount", "--pid", "--mount-proc", "--kill-child"}
	if os.Geteuid() != 0 {
		flags = append(flags, "--map-root-user")
	}
	const script = `PATH="$PATH:/usr/sbin:/sbin"; ip link set lo up && "$@"; exit $?`
	command := exec.Command("unshare", append(append(flags, "sh", "-c", script, "sh"), arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// requireIsolatedTools skips the test unless it has its own namespaces and the named programs.
func requireIsolatedTools(t testing.TB, programs ...string) {
	if !isIsolated() {
		t.Skip("needs network and mount namespaces (unshare and ip)")
	}
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("needs the program %s", program)
		}
	}
}

func runCommand(t testing.TB, program string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", program, arguments, output)
}
