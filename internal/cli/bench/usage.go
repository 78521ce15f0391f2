package bench

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	cacheHitsMetric   = "certkv_gateway_body_cache_hits_total"
	cacheMissesMetric = "certkv_gateway_body_cache_misses_total"
	metricsTimeout    = 5 * time.Second
)

// Process is a server process on this machine.
type Process struct {
	Name string `json:"name"`
	Role string `json:"role"`
	PID  int    `json:"pid"`
}

// ProcessUsage is what a server process consumed during a measurement.
type ProcessUsage struct {
	Process
	CPUSeconds float64 `json:"cpu_seconds"`
	// ResidentBytes is measured at the end of the measurement.
	ResidentBytes int64 `json:"resident_bytes"`
	// IsComplete is false if the process did not run throughout, so that CPUSeconds may be too low.
	IsComplete bool `json:"is_complete"`
}

// GatewayUsage holds the body cache lookups of a gateway during a measurement.
type GatewayUsage struct {
	Endpoint    string  `json:"endpoint"`
	CacheHits   float64 `json:"cache_hits"`
	CacheMisses float64 `json:"cache_misses"`
}

// resourceUsage holds cumulative counters, or the difference of two readings.
type resourceUsage struct {
	processes           []ProcessUsage
	gateways            []GatewayUsage
	generatorCPUSeconds float64
}

// measureUsage returns at the end of during.
func (s *session) measureUsage(ctx context.Context, during interval) resourceUsage {
	pace.Sleep(ctx, time.Duration(during.start-s.clock.getTime()))
	var before resourceUsage
	var group sync.WaitGroup
	// A gateway that is slow to answer must not delay the second reading of the CPU times.
	group.Go(func() { before = s.readUsage(ctx) })
	pace.Sleep(ctx, time.Duration(during.end-s.clock.getTime()))
	after := s.readUsage(ctx)
	group.Wait()
	return subtractUsage(after, before)
}

func subtractUsage(after, before resourceUsage) resourceUsage {
	difference := resourceUsage{generatorCPUSeconds: after.generatorCPUSeconds - before.generatorCPUSeconds}
	earlierProcesses := make(map[Process]ProcessUsage)
	for _, process := range before.processes {
		earlierProcesses[process.Process] = process
	}
	for _, process := range after.processes {
		earlier := earlierProcesses[process.Process]
		process.CPUSeconds = max(process.CPUSeconds-earlier.CPUSeconds, 0)
		process.IsComplete = process.IsComplete && earlier.IsComplete
		difference.processes = append(difference.processes, process)
	}
	for i, gateway := range after.gateways {
		earlier := before.gateways[i]
		gateway.CacheHits, gateway.CacheMisses = gateway.CacheHits-earlier.CacheHits, gateway.CacheMisses-earlier.CacheMisses
		// A negative difference means that the gateway restarted.
		if gateway.Endpoint != "" && earlier.Endpoint != "" && gateway.CacheHits >= 0 && gateway.CacheMisses >= 0 {
			difference.gateways = append(difference.gateways, gateway)
		}
	}
	return difference
}

func (s *session) readUsage(ctx context.Context) resourceUsage {
	usage := resourceUsage{gateways: make([]GatewayUsage, len(s.endpoints))}
	var own unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &own) == nil {
		usage.generatorCPUSeconds = time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
	}
	if s.options.ListProcesses != nil {
		for _, process := range s.options.ListProcesses() {
			usage.processes = append(usage.processes, readProcessUsage(process))
		}
	}
	var group sync.WaitGroup
	for i, gateway := range s.endpoints {
		group.Go(func() { usage.gateways[i] = readGatewayUsage(ctx, gateway, s.options.AdminToken) })
	}
	group.Wait()
	return usage
}

func readProcessUsage(process Process) ProcessUsage {
	usage := ProcessUsage{Process: process}
	if entry, err := procfs.NewProc(process.PID); err == nil {
		if stat, err := entry.Stat(); err == nil {
			usage.CPUSeconds, usage.ResidentBytes, usage.IsComplete = stat.CPUTime(), int64(stat.ResidentMemory()), stat.State != "Z"
		}
	}
	return usage
}

// readGatewayUsage returns the zero value if the gateway's metrics are unavailable.
func readGatewayUsage(ctx context.Context, gateway endpoint, adminToken string) GatewayUsage {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway.url+"/metrics", nil)
	if err != nil {
		return GatewayUsage{}
	}
	request.Header.Set("Authorization", "Bearer "+adminToken)
	client := http.Client{Timeout: metricsTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return GatewayUsage{}
	}
	defer func() { _ = response.Body.Close() }()
	counters, err := sumMetricsByName(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return GatewayUsage{}
	}
	return GatewayUsage{Endpoint: gateway.url, CacheHits: counters[cacheHitsMetric], CacheMisses: counters[cacheMissesMetric]}
}

// sumMetricsByName reads the Prometheus text format without timestamps, and sums each metric over its labels.
func sumMetricsByName(source io.Reader) (map[string]float64, error) {
	sums := make(map[string]float64)
	lines := bufio.NewScanner(source)
	for lines.Scan() {
		if fields := strings.Fields(lines.Text()); len(fields) >= 2 {
			name, _, _ := strings.Cut(fields[0], "{")
			if number, err := strconv.ParseFloat(fields[len(fields)-1], 64); err == nil {
				sums[name] += number
			}
		}
	}
	return sums, lines.Err()
}
