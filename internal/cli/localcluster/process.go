package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	pollInterval = 25 * time.Millisecond
	// shutdownTimeout is how long a node may take to exit after SIGTERM before it gets SIGKILL.
	shutdownTimeout = 20 * time.Second
	killTimeout     = time.Minute
	logTailBytes    = 1500
)

type processState struct {
	startTicks uint64
	// hasExited is set once every thread is gone, and with them the process's sockets and file locks.
	hasExited bool
}

func readProcessState(pid int) (processState, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processState{}, err
	}
	stat, err := process.Stat()
	isZombie := stat.State == "Z" || stat.State == "X"
	return processState{stat.Starttime, isZombie && stat.NumThreads <= 1}, err
}

// IsRunning reports whether PID is still this node's process. A paused node is running.
func (n Node) IsRunning() bool {
	if n.PID <= 0 {
		return false
	}
	state, err := readProcessState(n.PID)
	if err != nil || state.hasExited || state.startTicks != n.StartTicks {
		return false
	}
	// The command line tells the nodes of a copied directory from the original's. It is empty during exec and exit.
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))
	return err == nil && (len(commandLine) == 0 || slices.Contains(strings.Split(string(commandLine), "\x00"), n.CredentialsFile))
}

// sendSignal does nothing if the node is not running.
func (n Node) sendSignal(signal syscall.Signal) error {
	if n.PID <= 0 {
		return nil
	}
	// The handle is a pidfd. Taking it before the check means that a reused id cannot receive the signal.
	process, err := os.FindProcess(n.PID)
	if err != nil {
		return err
	}
	defer process.Release() //nolint:errcheck // closing a pidfd has no useful failure
	if !n.IsRunning() {
		return nil
	}
	if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal %s (pid %d): %w", n.Name, n.PID, err)
	}
	return nil
}

func sendSignals(nodes []Node, signals ...syscall.Signal) (err error) {
	for _, node := range nodes {
		for _, signal := range signals {
			err = errors.Join(err, node.sendSignal(signal))
		}
	}
	return err
}

// waitForExit returns the nodes that still run after timeout.
func waitForExit(ctx context.Context, nodes []Node, timeout time.Duration) []Node {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	running := slices.Clone(nodes)
	for {
		running = slices.DeleteFunc(running, func(node Node) bool { return !node.IsRunning() })
		if len(running) == 0 || !pace.Sleep(ctx, pollInterval) {
			return running
		}
	}
}

func killNodes(ctx context.Context, nodes []Node) error {
	if err := sendSignals(nodes, syscall.SIGKILL); err != nil {
		return err
	}
	if running := waitForExit(context.WithoutCancel(ctx), nodes, killTimeout); len(running) > 0 {
		return fmt.Errorf("%s (pid %d) still runs %s after SIGKILL", running[0].Name, running[0].PID, killTimeout)
	}
	return nil
}

// stopNodes stops edge processes first and control nodes last, so that requests in progress can finish.
func stopNodes(ctx context.Context, nodes []Node) error {
	err := sendSignals(nodes, syscall.SIGCONT)
	for _, role := range slices.Backward(append(rolesInStartOrder[:], RoleEdge)) {
		selected := (&Description{Nodes: nodes}).SelectRole(role)
		err = errors.Join(err, sendSignals(selected, syscall.SIGTERM))
		err = errors.Join(err, killNodes(ctx, waitForExit(ctx, selected, shutdownTimeout)))
	}
	return err
}

func (n Node) checkAddressIsFree() error {
	listener, err := net.Listen("tcp", n.Address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("address %s of %s is in use; stop the program that has it, or create a cluster with another --port", n.Address, n.Name)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return listener.Close()
}

// buildCommandLine returns the arguments of the node's process.
func (d *Description) buildCommandLine(node *Node) []string {
	arguments := []string{string(node.Role), "--credentials", node.CredentialsFile, "--listen", node.Address, "--source-ip", node.SourceIP}
	if node.Role == RoleEdge {
		arguments[1] = "--token-file"
		arguments = append(arguments, "--api-listen", node.APIAddress, "--endpoints", strings.Join(d.Gateways, ","))
	} else if node.Role != credentials.RoleGateway {
		arguments = append(arguments, "--data-dir", node.DataDirectory)
	}
	return append(arguments, node.Arguments...)
}

// launch starts the node in a process group of its own, so that it outlives the caller and its terminal.
// In a session of its own, Linux's autogroups would give the busy gateway only an idle node's share of the cores.
func (n *Node) launch(executable string, arguments []string, maxProcs int) error {
	for _, directory := range []string{n.DataDirectory, filepath.Dir(n.LogFile)} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(executable, arguments...)
	// The last value of a variable wins, so the caller's environment overrides the default.
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(maxProcs)}, os.Environ()...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	state, err := readProcessState(command.Process.Pid)
	if err != nil {
		err = errors.Join(fmt.Errorf("a local cluster needs Linux's /proc: %w", err), command.Process.Kill())
	}
	n.PID, n.StartTicks = command.Process.Pid, state.startTicks
	go command.Wait() //nolint:errcheck // only reaps the process; its log has the cause of an exit
	return err
}

// findExitError describes the first of nodes that is not running.
func findExitError(nodes []Node) error {
	for _, node := range nodes {
		if !node.IsRunning() {
			return fmt.Errorf("%s exited; %s ends with:\n%s", node.Name, node.LogFile, readLogTail(node.LogFile))
		}
	}
	return nil
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, seekErr := file.Seek(-logTailBytes, io.SeekEnd) // fails if the file is shorter
	content, _ := io.ReadAll(io.LimitReader(file, logTailBytes))
	tail := strings.TrimSpace(string(content))
	if _, wholeLines, found := strings.Cut(tail, "\n"); found && seekErr == nil {
		return wholeLines
	}
	return tail
}
