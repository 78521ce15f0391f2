// Command historycheck runs a recorded workload against a running cluster and checks the record
// against each promise. Inject faults by other means while it runs, and end them before
// -duration plus -recovery-timeout have passed. It exits with 1 for a violation and 2 for an error.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/corvane/certkv/test/history"
)

type settings struct {
	endpoints, adminToken, protocol string
	inputPath, outputPath           string
	backup                          backupCommand
	duration, recoveryTimeout       time.Duration
	tenantCount, tasksPerSecond     int
	wideSizePercent                 int
	hasExtensions                   bool
	seed                            uint64
	options                         history.Options
}

func parseFlags() settings {
	s := settings{options: history.GetDefaultOptions()}
	flag.StringVar(&s.endpoints, "endpoints", "", "comma-separated gateway URLs")
	flag.StringVar(&s.adminToken, "admin-token", "", "admin token (default $CERTKV_ADMIN_TOKEN)")
	flag.StringVar(&s.protocol, "protocol", "native", "tenant API to use: native, batch, stream or workers")
	flag.StringVar(&s.outputPath, "output", "", "file that receives the history as gzip-compressed JSON lines")
	flag.StringVar(&s.inputPath, "input", "", "check this saved history and send no request")
	flag.DurationVar(&s.duration, "duration", time.Minute, "duration of the load; SIGINT ends it early")
	flag.DurationVar(&s.recoveryTimeout, "recovery-timeout", 3*time.Minute, "time allowed for tenant creation, and for each final read")
	flag.IntVar(&s.tenantCount, "tenants", 8, "number of tenants to create")
	flag.IntVar(&s.tasksPerSecond, "rate", 400, "tasks per second; a task is about 1.6 requests")
	flag.IntVar(&s.wideSizePercent, "wide-size-percent", 0, "additional share of values with sizes from 2 KiB to 8 MiB, 1 MiB on average")
	flag.BoolVar(&s.hasExtensions, "extensions", false, "add increments, atomic writes, as_of, scoped tokens and list options; needs the cluster's wall clock")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the tasks and values")
	flag.DurationVar(&s.options.ClockTolerance, "clock-tolerance", s.options.ClockTolerance, "how far from its due time a value may expire")
	flag.DurationVar(&s.options.MaxReplyTime, "max-reply-time", s.options.MaxReplyTime, "bound on each request; 0 if gateways are paused or cut off from this machine")
	flag.DurationVar(&s.options.MaxOutage, "max-outage", s.options.MaxOutage, "longest time that a tenant may go unserved")
	flag.IntVar(&s.options.DomainCount, "domains", s.options.DomainCount, "domains that must hold each value at the end")
	flag.Func("stable-endpoints", "comma-separated URLs of the gateways whose replies must start within 10 s", func(value string) error {
		s.options.StableEndpoints = strings.Split(value, ",")
		return nil
	})
	flag.StringVar(&s.backup.repository, "backup-repository", "", "directory for backups during the load, each of which is restored and checked")
	flag.StringVar(&s.backup.binaryPath, "certkv", "certkv", "binary that backs up and restores")
	flag.Parse()
	if s.adminToken == "" {
		s.adminToken = os.Getenv("CERTKV_ADMIN_TOKEN")
	}
	return s
}

func main() {
	s := parseFlags()
	recorded, err := obtainHistory(s)
	if err != nil {
		fmt.Fprintln(os.Stderr, "historycheck:", err)
		os.Exit(2)
	}
	report := history.Check(recorded, s.options)
	fmt.Printf("%s\n%s\n", recorded.Summarize(), report)
	if violated := report.ListViolations(); len(violated) > 0 {
		fmt.Println("FAIL", violated)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func obtainHistory(s settings) (*history.History, error) {
	if s.inputPath != "" {
		return history.Load(s.inputPath)
	}
	driver := map[string]history.Driver{
		"native": history.NativeDriver{}, "batch": history.BatchDriver{}, "stream": history.StreamDriver{}, "workers": history.WorkersDriver{},
	}[s.protocol]
	switch {
	case driver == nil:
		return nil, fmt.Errorf("-protocol is %q, expected native, batch, stream or workers", s.protocol)
	case s.endpoints == "" || s.adminToken == "":
		return nil, errors.New("-endpoints and -admin-token are required")
	case s.backup.repository != "" && !driver.HasVersions():
		return nil, fmt.Errorf("-protocol is %q, expected native, batch or stream with -backup-repository", s.protocol)
	case s.hasExtensions && (s.protocol != "native" && s.protocol != "stream" || s.backup.repository != ""):
		return nil, errors.New("-extensions needs -protocol native or stream, and no -backup-repository")
	case s.tenantCount < 1 || s.tasksPerSecond < 1:
		return nil, fmt.Errorf("-tenants is %d and -rate is %d, expected at least 1 each", s.tenantCount, s.tasksPerSecond)
	}
	recorded, err := recordHistory(s, driver)
	if err == nil && s.outputPath != "" {
		err = recorded.Save(s.outputPath)
	}
	return recorded, err
}

func recordHistory(s settings, driver history.Driver) (*history.History, error) {
	setupContext, cancelSetup := context.WithTimeout(context.Background(), s.recoveryTimeout)
	defer cancelSetup()
	admin := history.Admin{HTTPClient: history.NewHTTPClient(), Endpoints: strings.Split(s.endpoints, ","), Token: s.adminToken}
	recorder, err := history.NewRecorder(setupContext, admin, driver, s.tenantCount)
	if err == nil && s.hasExtensions {
		err = recorder.EnableExtensions(setupContext)
	}
	if err != nil {
		return nil, err
	}
	fmt.Printf("load started at %s with seed %d\n", time.Now().UTC().Format(time.RFC3339Nano), s.seed)
	loadContext, stopLoad := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	time.AfterFunc(s.duration, stopLoad)
	go reportProgress(loadContext, recorder)
	workload := history.NewWorkload(recorder, s.seed)
	workload.HasPartialGets, workload.WideSizePercent = driver.HasVersions(), s.wideSizePercent
	workload.HasNativeTasks = driver.HasVersions()
	var backups sync.WaitGroup
	if s.backup.repository != "" {
		s.backup.admin = admin
		backups.Go(func() { recorder.RecordBackups(loadContext, s.backup, s.recoveryTimeout) })
	}
	workload.Run(loadContext, s.tasksPerSecond)
	stopLoad()
	fmt.Println("load ended; reading the final state")
	recorder.ReadFinalState(context.Background(), s.options.DomainCount, s.recoveryTimeout)
	backups.Wait()
	return recorder.GetHistory(), nil
}

// reportProgress also adds an event per interval, so that the summary has the gaps of each.
func reportProgress(ctx context.Context, recorder *history.Recorder) {
	const interval = 30 * time.Second
	reportedCount := 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		operations := recorder.GetHistory().Operations
		counts := map[history.Outcome]int{}
		for _, operation := range operations[reportedCount:] {
			counts[operation.GetResult().Outcome]++
		}
		reportedCount = len(operations)
		fmt.Printf("%6.0fs %v\n", recorder.GetTime().Seconds(), counts)
		recorder.AddEvent(time.Now().UTC().Format(time.TimeOnly))
	}
}
