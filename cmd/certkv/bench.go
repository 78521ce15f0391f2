package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/corvane/certkv/internal/cli/bench"
	"github.com/corvane/certkv/internal/cli/discovery"
	"github.com/corvane/certkv/internal/cli/localcluster"
	"github.com/corvane/certkv/internal/platform/tuning"
)

// benchFlags holds the flags that need conversion. The others are bound to options.
type benchFlags struct {
	options          bench.Options
	clusterDirectory string
	workloadPath     string
	shard            string
	startAt          string
	startRate        float64
	isPreloadOnly    bool
	writesJSON       bool
}

func newBenchCommand() *cobra.Command {
	var flags benchFlags
	command := &cobra.Command{
		Use:   "bench --workload FILE [--rate N | --find-max-rate]",
		Short: "Measure a cluster with an open-loop workload, and check every answer",
		Long: "Bench creates its own tenants, preloads their keys, and sends requests on a fixed schedule.\n" +
			"The tenants stay in the cluster afterwards. A wrong answer voids the run and gives exit status 1.",
		Example: "  certkv bench --workload workloads/mixed.json --rate 5000\n" +
			"  certkv bench --cluster-dir D --workload workloads/small.json --find-max-rate --state small.state --json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runBench(command) },
	}
	set, options := command.Flags(), &flags.options
	set.StringVar(&flags.clusterDirectory, "cluster-dir", "", "directory of a local cluster, whose CPU and memory are measured too (default "+localcluster.DefaultDirectory+")")
	set.StringSliceVar(&options.Endpoints, "endpoints", nil, "gateway URLs (environment: CERTKV_ENDPOINTS)")
	set.StringVar(&options.AdminToken, "admin-token", "", "admin token (environment: CERTKV_ADMIN_TOKEN)")
	set.StringVar(&flags.workloadPath, "workload", "", "workload file")
	set.Float64SliceVar(&options.Rates, "rate", []float64{1000}, "requests per second of all shards together; each rate of a list is measured in turn")
	set.Lookup("rate").DefValue = "1000"
	set.BoolVar(&options.FindMaxRate, "find-max-rate", false, "search for the highest rate that meets the latency limits")
	set.Float64Var(&flags.startRate, "start-rate", 4000, "first rate that --find-max-rate tries")
	set.DurationVar(&options.Duration, "duration", 30*time.Second, "length of each measurement")
	set.DurationVar(&options.Warmup, "warmup", 3*time.Second, "unmeasured traffic before each measurement")
	set.IntVar(&options.ConnectionCount, "connections", 2048, "limit on requests in flight; up to twice as many connections stay open")
	set.BoolVar(&options.IsMultiplexed, "multiplex", false, "send all tenants' requests over one stream to each gateway, as the Go client does")
	set.BoolVar(&options.UsesAffinity, "affinity", false, "send each tenant's requests to the gateways that it prefers, as the clients do")
	set.IntVar(&options.VerifyKeyCount, "verify-keys", 100_000, "limit on the written keys that are read back at the end")
	set.StringVar(&options.StatePath, "state", "", "file that keeps the data set between runs; if it exists, the preload is skipped")
	set.StringVar(&options.TokensPath, "tokens", "", "file with one token per tenant of a workload with derived_values, whose keys the cluster already has")
	set.BoolVar(&flags.isPreloadOnly, "preload-only", false, "preload, write the --state file, and exit")
	set.StringVar(&flags.shard, "shard", "0/1", "the part INDEX/COUNT of the workload that this process runs")
	set.StringVar(&flags.startAt, "start-at", "", "common start of all shards, in RFC 3339 or Unix seconds")
	command.PersistentFlags().BoolVar(&flags.writesJSON, "json", false, "write the report as JSON, with histograms and a time series")
	cobra.CheckErr(command.MarkFlagRequired("workload"))
	command.MarkFlagsMutuallyExclusive("rate", "find-max-rate", "preload-only")
	command.AddCommand(&cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Combine the JSON reports of all shards of a run",
		Args:  cobra.MinimumNArgs(1),
		RunE:  flags.mergeReports,
	})
	return command
}

func (f *benchFlags) runBench(command *cobra.Command) error {
	if err := f.completeOptions(); err != nil {
		return err
	}
	f.options.Progress, f.options.ProgressIsTerminal = command.ErrOrStderr(), term.IsTerminal(int(os.Stderr.Fd()))
	tuning.SetHeadroom(100, 1<<30) // A collection delays requests for up to 50 ms, which counts as the cluster's latency.
	report, err := bench.Run(command.Context(), f.options)
	if err != nil {
		return err
	}
	if f.isPreloadOnly && !f.writesJSON && report.Err() == nil {
		return nil
	}
	return f.writeReport(command, report)
}

func (f *benchFlags) completeOptions() (err error) {
	options := &f.options
	switch {
	case f.isPreloadOnly && options.StatePath == "":
		return errors.New("--preload-only requires --state")
	case f.isPreloadOnly:
		options.Rates = nil
	case options.FindMaxRate:
		options.Rates = []float64{f.startRate}
	}
	if options.Workload, err = bench.LoadWorkload(f.workloadPath); err != nil {
		return err
	}
	if options.Shard, err = bench.ParseShard(f.shard); err != nil {
		return err
	}
	if options.StartAt, err = parseBenchStartTime(f.startAt); err != nil {
		return err
	}
	return f.resolveCluster()
}

// resolveCluster prefers flags, then an explicit cluster directory, then the environment, then the default directory.
func (f *benchFlags) resolveCluster() error {
	options := &f.options
	if f.clusterDirectory == "" {
		if endpoints := os.Getenv(discovery.EndpointsVariable); len(options.Endpoints) == 0 && endpoints != "" {
			options.Endpoints = strings.Split(endpoints, ",")
		}
		if len(options.Endpoints) > 0 {
			options.AdminToken = cmp.Or(options.AdminToken, os.Getenv(discovery.AdminTokenVariable))
			return nil
		}
	}
	directory := cmp.Or(f.clusterDirectory, os.Getenv(discovery.ClusterDirectoryVariable), localcluster.DefaultDirectory)
	description, err := localcluster.LoadDescription(directory)
	if err != nil {
		return err
	}
	if len(options.Endpoints) == 0 {
		options.Endpoints = description.Gateways
	}
	options.AdminToken = cmp.Or(options.AdminToken, description.AdminToken)
	options.ListProcesses = func() (processes []bench.Process) {
		// Nodes may have been restarted or added since the run began.
		nodes := description.Nodes
		if current, err := localcluster.LoadDescription(directory); err == nil {
			nodes = current.Nodes
		}
		for _, node := range nodes {
			processes = append(processes, bench.Process{Name: node.Name, Role: string(node.Role), PID: node.PID})
		}
		return processes
	}
	return nil
}

func parseBenchStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Unix(int64(seconds), 0), nil
	}
	startAt, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("--start-at is %q; expected RFC 3339 or Unix seconds", text)
	}
	return startAt, nil
}

func (f *benchFlags) mergeReports(command *cobra.Command, paths []string) (err error) {
	reports := make([]*bench.Report, len(paths))
	for i, path := range paths {
		if reports[i], err = bench.LoadReport(path); err != nil {
			return err
		}
	}
	merged, err := bench.MergeReports(reports)
	if err != nil {
		return err
	}
	return f.writeReport(command, merged)
}

func (f *benchFlags) writeReport(command *cobra.Command, report *bench.Report) error {
	write := report.WriteText
	if f.writesJSON {
		write = report.WriteJSON
	}
	return errors.Join(write(command.OutOrStdout()), report.Err())
}
