package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/corvane/certkv/client/admin"
)

const (
	// startDelay lets the generator load its state and warm up.
	startDelay   = 6 * time.Second
	indexGroupID = 2
	pollInterval = 500 * time.Millisecond
)

type encodedHistogram struct {
	Encoded string `json:"hdr"`
}

type benchReport struct {
	Measurements []struct {
		ErrorCount int `json:"error_count"`
		Generator  struct {
			Lag struct {
				P99 float64 `json:"p99_ms"`
			} `json:"schedule_lag"`
		}
		Series []struct {
			Gets   encodedHistogram `json:"get_latency"`
			Writes encodedHistogram `json:"write_latency"`
		}
	}
}

func measurePhases() {
	runCommand("cluster", "up", "--detach")
	measurePhase("restart", *phaseDuration, func() { waitUntil(func() bool { return readStatus().PlacementGroups.Degraded == 0 }) })
	measurePhase("compaction", 2**phaseDuration, waitForCompactions)
	measurePhase("idle", *phaseDuration/2, func() { time.Sleep(*phaseDuration / 2) })
	measurePhase("scan", *phaseDuration, func() { runCommand("reconcile") })
	status := readStatus()
	group := status.Groups[1]
	fmt.Printf("%d keys, %d missing bodies, %d bytes per key\n", group.KeyCount, status.MissingBodyCount, measureTableBytes(group.Leader)/int64(group.KeyCount))

	if isSelected("snapshot") {
		emptyVoter(status)
		measurePhase("snapshot", 2**phaseDuration, func() { waitUntil(func() bool { return countLogLines(`installed a snapshot.*"group":2,`) > 0 }) })
	}
	// A move is logged after its purge.
	measurePhase("move", 7**phaseDuration, func() {
		runCommand("group", "add")
		waitUntil(func() bool { return countLogLines("moved a range") > 0 })
		fmt.Printf("the first move brought %d keys to the new group\n", readStatus().Groups[2].KeyCount)
	})
}

func isSelected(phaseName string) bool {
	return slices.Contains(strings.Split(*phaseNames, ","), phaseName)
}

// emptyVoter restarts a voter of the index group that leads no group, with an empty data directory.
func emptyVoter(status admin.Status) {
	group := status.Groups[1]
	emptied := group.Voters[slices.IndexFunc(group.Voters, func(name string) bool { return name != group.Leader && name != status.Groups[0].Leader })]
	runCommand("cluster", "stop-node", emptied)
	check(os.RemoveAll(filepath.Join(*clusterDirectory, "data", emptied)))
	runCommand("cluster", "start-node", emptied)
}

// measurePhase prints the latencies of the requests that were scheduled while work ran, for at most limit.
func measurePhase(name string, limit time.Duration, work func()) {
	if !isSelected(name) {
		return
	}
	start, workDuration := time.Now().Add(startDelay), make(chan time.Duration, 1)
	time.AfterFunc(startDelay, func() {
		work()
		workDuration <- time.Since(start)
	})
	var report benchReport
	check(json.Unmarshal(readOutput(newBenchCommand("--json", "--rate", strconv.Itoa(*requestRate), "--duration", limit.String(),
		"--warmup", "2s", "--verify-keys", "1000", "--start-at", start.Add(-2*time.Second).Format(time.RFC3339Nano))), &report))
	duration, measurement := <-workDuration, report.Measurements[0]
	var gets, writes []encodedHistogram
	for _, second := range measurement.Series[:min(len(measurement.Series), int(duration.Seconds())+1)] {
		gets, writes = append(gets, second.Gets), append(writes, second.Writes)
	}
	fmt.Printf("%s: %.0f s, get %s, write %s, %d errors, generator lag p99 %.1f ms\n",
		name, duration.Seconds(), summarizeSeconds(gets), summarizeSeconds(writes), measurement.ErrorCount, measurement.Generator.Lag.P99)
}

func summarizeSeconds(seconds []encodedHistogram) string {
	total := hdrhistogram.New(1, time.Minute.Microseconds(), 2)
	var percentiles []float64
	for _, second := range seconds {
		if second.Encoded != "" {
			histogram := must(hdrhistogram.Decode([]byte(second.Encoded)))
			total.Merge(histogram)
			percentiles = append(percentiles, float64(histogram.ValueAtPercentile(99))/1000)
		}
	}
	if *isVerbose {
		fmt.Printf("p99 of each second: %.0f\n", percentiles)
	}
	slices.Sort(percentiles)
	return fmt.Sprintf("p99 %.1f ms (median second %.1f, worst %.0f)", float64(total.ValueAtPercentile(99))/1000, percentiles[len(percentiles)/2], slices.Max(percentiles))
}

func waitUntil(isDone func() bool) {
	for !isDone() {
		time.Sleep(pollInterval)
	}
}

// waitForCompactions returns once no replica has written a table for 5 s.
func waitForCompactions() {
	waitUntil(func() bool {
		for _, store := range findStores(getDataDirectory(), indexGroupID) {
			if time.Since(must(os.Stat(store)).ModTime()) < 5*time.Second {
				return false
			}
		}
		return true
	})
}

func readStatus() (status admin.Status) {
	check(json.Unmarshal(runCommand("status", "--json"), &status))
	return status
}

func countLogLines(pattern string) (lineCount int) {
	for _, path := range must(filepath.Glob(filepath.Join(*clusterDirectory, "logs", "control-*.log"))) {
		lineCount += len(regexp.MustCompile(pattern).FindAll(must(os.ReadFile(path)), -1))
	}
	return lineCount
}

func measureTableBytes(nodeName string) (byteCount int64) {
	check(filepath.Walk(filepath.Join(*clusterDirectory, "data", nodeName), func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) == ".sst" {
			byteCount += info.Size()
		}
		return nil // A compaction may have deleted the file.
	}))
	return byteCount
}
