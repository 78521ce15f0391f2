//go:build linux

// Command appendmodes measures the CPU time of durable appends and of the first read afterwards,
// for each way of writing a segment. journal/segment-write-path.md has the results.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	blockSize = 4096
	zeroAhead = 1 << 20
)

type mode struct {
	name                                         string
	direct, vectored, dropCache, zeroed, recycle bool
	dsync                                        bool
}

var modes = []mode{
	{name: "buffered"},
	{name: "buffered+writev", vectored: true},
	{name: "buffered+dontneed", dropCache: true},
	{name: "buffered+zeroed", zeroed: true},
	{name: "buffered+recycled", recycle: true},
	{name: "direct", direct: true},
	{name: "direct+zeroed", direct: true, zeroed: true},
	{name: "direct+zeroed+dsync", direct: true, zeroed: true, dsync: true},
	{name: "direct+recycled", direct: true, recycle: true},
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func getCPUTime() time.Duration {
	var now unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func allocateAligned(size int) []byte {
	return must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
}

var staging, zeros = allocateAligned(8 << 20), allocateAligned(zeroAhead)

func appendBatches(fd int, m mode, bodies [][]byte, commitCount int) {
	batchSize, zeroedEnd := len(bodies)*len(bodies[0]), 0
	for commit := range commitCount {
		offset, end := commit*batchSize, (commit+1)*batchSize
		if m.zeroed && end > zeroedEnd && batchSize < zeroAhead {
			zeroedEnd = (end+blockSize-1)/blockSize*blockSize + zeroAhead
			must(unix.Pwrite(fd, zeros, int64(zeroedEnd-zeroAhead)))
		}
		if m.vectored {
			must(unix.Pwritev(fd, bodies, int64(offset)))
		} else {
			for index, data := range bodies {
				copy(staging[index*len(data):], data)
			}
			if m.direct {
				offset, end = offset/blockSize*blockSize, (end+blockSize-1)/blockSize*blockSize
			}
			must(unix.Pwrite(fd, staging[:end-offset], int64(offset)))
		}
		if !m.dsync {
			check(unix.Fdatasync(fd))
		}
		if m.dropCache {
			check(unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED))
		}
	}
}

// measureReads returns the CPU microseconds of one read, over a random tenth of the bodies.
func measureReads(path string, flags, bodySize, bodyCount int) float64 {
	fd := must(unix.Open(path, flags, 0))
	check(unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM))
	indexes := rand.Perm(bodyCount)[:max(bodyCount/10, 2)]
	start := getCPUTime()
	for _, index := range indexes {
		must(unix.Pread(fd, staging[:max(bodySize, blockSize)], int64(index*bodySize/blockSize*blockSize)))
	}
	elapsed := getCPUTime() - start
	check(unix.Close(fd))
	return float64(elapsed.Microseconds()) / float64(len(indexes))
}

// measureMode returns microseconds: CPU and wall time per commit, CPU per direct and buffered read.
func measureMode(path string, m mode, bodySize, bodyCount int) [4]float64 {
	bodies := make([][]byte, bodyCount)
	for index := range bodies {
		bodies[index] = slices.Repeat([]byte{1}, bodySize)
	}
	flags := unix.O_CREAT | unix.O_RDWR
	if m.direct {
		flags |= unix.O_DIRECT
	}
	if m.dsync {
		flags |= unix.O_DSYNC
	}
	fd := must(unix.Open(path, flags, 0o600))
	commitCount := min(300, (48<<20)/(bodySize*bodyCount))
	if m.recycle {
		appendBatches(fd, m, bodies, commitCount)
	}
	startCPU, start := getCPUTime(), time.Now()
	appendBatches(fd, m, bodies, commitCount)
	cpuTime, wallTime := getCPUTime()-startCPU, time.Since(start)
	check(unix.Close(fd))
	return [4]float64{
		float64(cpuTime.Microseconds()) / float64(commitCount),
		float64(wallTime.Microseconds()) / float64(commitCount),
		measureReads(path, unix.O_DIRECT, bodySize, bodyCount*commitCount),
		measureReads(path, 0, bodySize, bodyCount*commitCount),
	}
}

func main() {
	directory := flag.String("directory", ".", "directory for about 1 GiB of temporary files")
	flag.Parse()
	for _, shape := range [][2]int{{1 << 10, 1}, {1 << 10, 16}, {64 << 10, 1}, {64 << 10, 8}, {4 << 20, 1}} {
		var paths []string
		samples := make([][4][]float64, len(modes))
		for run := range 3 {
			for index, m := range modes {
				// The files stay until the end, so that the page cache grows as it does in service.
				paths = append(paths, filepath.Join(*directory, fmt.Sprint(m.name, run)))
				for column, value := range measureMode(paths[len(paths)-1], m, shape[0], shape[1]) {
					samples[index][column] = append(samples[index][column], value)
				}
			}
		}
		fmt.Printf("%d x %d bytes: commit CPU, commit wall, direct read CPU, buffered read CPU (us)\n", shape[1], shape[0])
		for index, m := range modes {
			fmt.Printf("%-22s", m.name)
			for _, values := range samples[index] {
				slices.Sort(values)
				fmt.Printf(" %6.0f (%.0f-%.0f)", values[1], values[0], values[2])
			}
			fmt.Println()
		}
		for _, path := range paths {
			check(unix.Unlink(path))
		}
	}
}
