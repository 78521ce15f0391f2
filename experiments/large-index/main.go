// Command large-index measures the latency of one large index group during its background work. It creates a
// local cluster, adds keys and bodies directly to the stopped nodes' files, and runs `certkv bench` during each
// kind of work. docs/scale.md has the results.
//
// With -fill it only fills the stopped nodes of one host, for a cluster on separate machines.
package main

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

var (
	binaryPath           = flag.String("certkv", "bin/certkv", "path of the certkv binary")
	clusterDirectory     = flag.String("dir", "", "new directory for the cluster; it is removed at the end, but a copy in DIR.filled serves later runs")
	workloadPath         = flag.String("workload", "experiments/large-index/workload.json", "workload of the measured traffic")
	port                 = flag.Int("port", 7400, "port of the gateway")
	keyCount             = flag.Int("keys", 35_000_000, "number of keys per index group, with those of the workload")
	groupCount           = flag.Int("index-groups", 1, "number of index groups")
	fillDirectory        = flag.String("fill", "", "directory that has only the data directories of a host's stopped nodes")
	credentialsDirectory = flag.String("credentials", "", "with -fill: directory that has NAME.json for each node")
	mapPath              = flag.String("map", "", "with -fill: file of the cluster map")
	isMapExported        = flag.Bool("export-map", false, "with -fill: only write the file -map, from the host's replica of the root group")
	controlNodeCount     = flag.Int("control-nodes", 6, "number of control nodes and of domains")
	storageNodeCount     = flag.Int("storage-nodes", 12, "number of storage nodes")
	requestRate          = flag.Int("rate", 8000, "requests per second")
	phaseDuration        = flag.Duration("duration", 20*time.Second, "unit of the phases' lengths; 0 only creates the copy")
	phaseNames           = flag.String("phases", "restart,compaction,idle,scan,snapshot,move", "phases to measure; they always run in this order")
	isVerbose            = flag.Bool("verbose", false, "also print the p99 of each second, for gets and then for writes")
	serverCores          = flag.String("server-cores", "0-15", "cores of the cluster, for taskset")
	generatorCores       = flag.String("generator-cores", "16-19", "cores of the load generator, for taskset")
)

func main() {
	flag.Parse()
	if *isMapExported {
		exportClusterMap(*fillDirectory, *mapPath)
		return
	}
	if *fillDirectory != "" {
		fillNodes(*fillDirectory, *credentialsDirectory, *mapPath)
		return
	}
	check(os.Mkdir(*clusterDirectory, 0o700))
	defer func() {
		runCommand("cluster", "down")
		check(os.RemoveAll(*clusterDirectory))
	}()
	templateDirectory := *clusterDirectory + ".filled"
	if _, err := os.Stat(templateDirectory); err != nil {
		createCluster()
		copyCluster(*clusterDirectory, templateDirectory)
	} else {
		copyCluster(templateDirectory, *clusterDirectory)
	}
	syscall.Sync()
	if *phaseDuration > 0 {
		measurePhases()
	}
}

func createCluster() {
	controlCount := strconv.Itoa(*controlNodeCount)
	runCommand("cluster", "up", "--detach", "--port", strconv.Itoa(*port), "--index-groups", strconv.Itoa(*groupCount),
		"--domains", controlCount, "--control-nodes", controlCount, "--storage-nodes", strconv.Itoa(*storageNodeCount))
	readOutput(newBenchCommand("--preload-only"))
	time.Sleep(time.Second) // Followers apply the last writes.
	runCommand("cluster", "down")
	path := filepath.Join(*clusterDirectory, "exported-map")
	exportClusterMap(getDataDirectory(), path)
	fillNodes(getDataDirectory(), filepath.Join(*clusterDirectory, "credentials"), path)
}

func getDataDirectory() string { return filepath.Join(*clusterDirectory, "data") }

// copyCluster links the tables and the segments of a stopped cluster, which no node changes again.
func copyCluster(source, destination string) {
	check(fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, path), filepath.Join(destination, path)
		switch extension := filepath.Ext(path); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case extension == ".sst" || extension == ".segment":
			return os.Link(from, to)
		}
		return os.WriteFile(to, must(os.ReadFile(from)), 0o600)
	}))
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func newCommand(cores string, arguments ...string) *exec.Cmd {
	command := exec.Command("taskset", append([]string{"-c", cores, *binaryPath}, arguments...)...) //nolint:gosec // The caller names the binary.
	command.Env = append(os.Environ(), "CERTKV_CLUSTER_DIR="+*clusterDirectory)
	return command
}

func newBenchCommand(arguments ...string) *exec.Cmd {
	common := []string{"bench", "--cluster-dir", *clusterDirectory, "--workload", *workloadPath, "--state", filepath.Join(*clusterDirectory, "bench.state")}
	return newCommand(*generatorCores, append(common, arguments...)...)
}

func readOutput(command *exec.Cmd) []byte {
	output, err := command.Output()
	if exit, ok := err.(*exec.ExitError); ok { //nolint:errorlint // Output does not wrap it.
		err = fmt.Errorf("%s: %w: %s", command, err, exit.Stderr)
	}
	check(err)
	return output
}

func runCommand(arguments ...string) []byte {
	return readOutput(newCommand(*serverCores, arguments...))
}
