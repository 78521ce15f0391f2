package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// SeparateCPUs restarts every process on the share nodeShare of the test's CPUs, and leaves the others to the test itself.
// Only an isolated test may call it.
func (c *Cluster) SeparateCPUs(nodeShare float64) (nodeCPUs, testCPUs []string) {
	requireIsolatedTools(c.t, "taskset")
	var allowed unix.CPUSet
	require.NoError(c.t, unix.SchedGetaffinity(0, &allowed))
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	nodeCPUCount := int(nodeShare * float64(len(cpus)))
	require.Positive(c.t, nodeCPUCount, "the test has %d CPUs", len(cpus))
	nodeCPUs, testCPUs = cpus[:nodeCPUCount], cpus[nodeCPUCount:]
	wrapperPath := filepath.Join(c.OutputDirectory, "certkv")
	script := fmt.Sprintf("#!/bin/sh\nexec taskset -c %s '%s' \"$@\"\n", strings.Join(nodeCPUs, ","), c.launcher.Executable)
	require.NoError(c.t, os.WriteFile(wrapperPath, []byte(script), 0o700))
	c.SetBinary(wrapperPath)
	names := append(c.ListNodes(), c.ListNodes(Edge)...)
	c.KillNodes(names...)
	c.StartNodes(names...)
	runCommand(c.t, "taskset", "-apc", strings.Join(testCPUs, ","), strconv.Itoa(os.Getpid()))
	return nodeCPUs, testCPUs
}

// StartCPUMeter returns a function that describes the use of cpus since this call.
func (c *Cluster) StartCPUMeter(cpus []string) (describeUse func() string) {
	const idleIndex, ioWaitIndex, stealIndex = 3, 4, 7
	readTicks := func() (ticks [stealIndex + 1]float64) {
		content, err := os.ReadFile("/proc/stat")
		require.NoError(c.t, err)
		for line := range strings.Lines(string(content)) {
			if fields := strings.Fields(line); slices.Contains(cpus, strings.TrimPrefix(fields[0], "cpu")) {
				for index := range ticks {
					count, err := strconv.ParseFloat(fields[1+index], 64)
					require.NoError(c.t, err)
					ticks[index] += count
				}
			}
		}
		return ticks
	}
	start := readTicks()
	return func() string {
		ticks, total := readTicks(), 0.0
		for index := range ticks {
			ticks[index] -= start[index]
			total += ticks[index]
		}
		return fmt.Sprintf("%d CPUs, %.0f%% idle and %.0f%% stolen", len(cpus), 100*(ticks[idleIndex]+ticks[ioWaitIndex])/total, 100*ticks[stealIndex]/total)
	}
}
