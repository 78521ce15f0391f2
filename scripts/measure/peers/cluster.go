package main

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	startTimeout     = 90 * time.Second
	requestTimeout   = time.Minute
	evictionInterval = 50 * time.Millisecond
	// uncachedCacheMiB is the size of a server's own cache in an uncached workload.
	uncachedCacheMiB = 32
)

// Offsets from the -port flag. certkv uses the ports below these.
const (
	etcdPortOffset       = 900
	natsPortOffset       = 910
	postgreSQLPortOffset = 920
	seaweedFSPortOffset  = 930
)

// A cluster owns the processes, the clients and the directory of one system.
type cluster struct {
	options
	directory  string
	isUncached bool
	// credential is the user of the processes, or nil for the current one.
	credential *syscall.Credential
	stopSignal syscall.Signal
	pids       []int
	cleanups   []func()
}

func newCluster(o options, name string, isUncached bool) (*cluster, error) {
	directory, err := os.MkdirTemp("", name)
	return &cluster{options: o, directory: directory, isUncached: isUncached, stopSignal: syscall.SIGKILL}, err
}

func (c *cluster) addCleanup(cleanup func()) { c.cleanups = append(c.cleanups, cleanup) }

func (c *cluster) remove() {
	for _, cleanup := range slices.Backward(c.cleanups) {
		cleanup()
	}
	if err := os.RemoveAll(c.directory); err != nil {
		log.Print(err)
	}
}

// formatAddresses formats count consecutive loopback addresses.
func (c *cluster) formatAddresses(format string, portOffset, count int) (addresses []string) {
	for index := range count {
		addresses = append(addresses, fmt.Sprintf(format, fmt.Sprint("127.0.0.1:", c.port+portOffset+index)))
	}
	return addresses
}

func (c *cluster) writeFile(name, content string) error {
	return os.WriteFile(filepath.Join(c.directory, name), []byte(content), 0o644)
}

// newCommand splits the formatted command line at white space.
func (c *cluster) newCommand(format string, arguments ...any) *exec.Cmd {
	command := exec.Command("taskset", append([]string{"-c", c.serverCores}, strings.Fields(fmt.Sprintf(format, arguments...))...)...)
	command.Dir = c.directory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: c.credential, Setpgid: true}
	return command
}

func (c *cluster) runCommand(format string, arguments ...any) error {
	command := c.newCommand(format, arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

// startServer starts a process whose CPU time counts. It prints the end of the process's log if it exits early.
func (c *cluster) startServer(format string, arguments ...any) error {
	logFile, err := os.CreateTemp(c.directory, "*.log")
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := c.newCommand(format, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	c.pids = append(c.pids, command.Process.Pid)
	exited := make(chan string, 1)
	go func() { exited <- fmt.Sprint(command.Wait()) }()
	c.addCleanup(func() {
		if command.Process.Signal(c.stopSignal) == nil {
			<-exited
			return
		}
		output, _ := os.ReadFile(logFile.Name())
		log.Printf("%s exited early: %v: %s", command, <-exited, output[max(0, len(output)-1000):])
	})
	return nil
}

func retryUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		attemptCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := attempt(attemptCtx)
		cancel()
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

type resourceUsage struct{ cpuSeconds, diskReadBytes float64 }

// readUsage sums over the servers and their running and ended children.
func (c *cluster) readUsage() (usage resourceUsage, _ error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return usage, err
	}
	const ticksPerSecond = 100
	serverCount := 0
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil && slices.Contains(c.pids, stat.PID) {
			serverCount++
		} else if err != nil || !slices.Contains(c.pids, stat.PPID) {
			continue
		}
		usage.cpuSeconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		if io, err := process.IO(); err == nil {
			usage.diskReadBytes += float64(io.ReadBytes)
		}
	}
	if serverCount != len(c.pids) {
		return usage, fmt.Errorf("%d servers are running, expected %d", serverCount, len(c.pids))
	}
	return usage, nil
}

// evictPages repeatedly drops the cluster's files from the page cache until ctx ends.
func (c *cluster) evictPages(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(evictionInterval) {
		c.visitFiles(dropPages)
	}
}

// dropPages ignores errors, because the result shows the fraction of bytes that were read from disk.
func dropPages(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

// visitFiles skips files that a server removes meanwhile.
func (c *cluster) visitFiles(visit func(*os.File)) {
	_ = filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if file, err := os.Open(path); err == nil {
				visit(file)
				file.Close()
			}
		}
		return nil
	})
}
