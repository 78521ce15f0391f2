package edge_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// Each benchmark has a fixed amount of work, so run them with -benchtime 1x.

func BenchmarkTenThousandTenants(b *testing.B) {
	h := startHost(b, 6)
	tenantIDs := h.createTenants(b, 10_000)
	for b.Loop() {
		require.NoError(b, h.useTenants(tenantIDs))
	}
	b.ReportMetric(float64(h.countConnections(b)), "connections")
	process, err := procfs.NewProc(h.GetNode("edge-0").PID)
	require.NoError(b, err)
	stat, err := process.Stat()
	require.NoError(b, err)
	b.ReportMetric(float64(stat.ResidentMemory()>>20), "resident-MiB")
}

// startEdge starts another edge process, which has all cores as on a real host.
func (h *host) startEdge(b *testing.B, gatewayAddress string) (workerdURL string, pid int) {
	address := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(b))
	edge := h.GetNode("edge-0")
	executable, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", edge.PID))
	require.NoError(b, err)
	pid = startServer(b, address, executable, "edge", "--listen", address, "--endpoints", "http://"+gatewayAddress, "--token-file", edge.CredentialsFile, "--log-level", "warn")
	return "http://" + address, pid
}

func startServer(b *testing.B, address, executable string, arguments ...string) (pid int) {
	command := exec.CommandContext(b.Context(), executable, arguments...)
	command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	require.Eventually(b, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, waitTimeout, 10*time.Millisecond)
	return command.Process.Pid
}

func getPercentile(durations []time.Duration, percent int) time.Duration {
	return slices.Sorted(slices.Values(durations))[(len(durations)-1)*percent/100]
}

// BenchmarkDistantHost has a proxy that adds 100 ms to each round trip to the gateway.
func BenchmarkDistantHost(b *testing.B) {
	const roundTrip = 100 * time.Millisecond
	h := startHost(b, 1)
	tenantID := h.createTenants(b, 1)[0]
	workerdURL, _ := h.startEdge(b, h.StartDelayProxy(roundTrip, "gateway-0"))
	distant := newBinding(workerdURL)
	timeGets := func(b *testing.B, target string, size, count int, afterGet func()) (durations []time.Duration, hitCount int) {
		defer measureStolenTime(b)()
		value := history.MakeValue(1, uint64(size), size)
		require.NoError(b, distant.putValue(tenantID, strings.Split(target, "&")[0], value))
		for index := range 1 + count {
			startedAt := time.Now()
			isHit, err := distant.checkGet(tenantID, target, value)
			require.NoError(b, err)
			if index > 0 {
				durations = append(durations, time.Since(startedAt))
			}
			if isHit {
				hitCount++
			}
			afterGet()
		}
		return durations, hitCount
	}
	b.Run("cached_5MiB", func(b *testing.B) {
		durations, _ := timeGets(b, "/large?urlencoded=true", 5<<20, 50, func() {})
		b.ReportMetric(getPercentile(durations, 50).Seconds()/roundTrip.Seconds(), "round-trips-p50")
		b.ReportMetric(getPercentile(durations, 100).Seconds()/roundTrip.Seconds(), "round-trips-max")
	})
	// The run spans several renewals of the token, and the percentiles count every get, hit or not.
	// In between, nginx answers with a constant, which shows what the client and the machine's wakeups take.
	b.Run("cache_ttl_1KiB", func(b *testing.B) {
		nginxURL, _ := h.startNginx(b)
		reference := newBinding(nginxURL)
		var referenceDurations []time.Duration
		durations, hitCount := timeGets(b, "/small?urlencoded=true&cache_ttl=60", 1<<10, 5000, func() {
			time.Sleep(time.Millisecond)
			startedAt := time.Now()
			_, err := reference.checkGet(tenantID, "/constant", []byte("constant"))
			referenceDurations = append(referenceDurations, time.Since(startedAt))
			require.NoError(b, err)
			time.Sleep(time.Millisecond)
		})
		b.ReportMetric(float64(getPercentile(referenceDurations, 50).Microseconds()), "nginx-µs-p50")
		b.ReportMetric(float64(getPercentile(referenceDurations, 99).Microseconds()), "nginx-µs-p99")
		b.ReportMetric(float64(getPercentile(durations, 50).Microseconds()), "µs-p50")
		b.ReportMetric(float64(getPercentile(durations, 99).Microseconds()), "µs-p99")
		b.ReportMetric(float64(len(durations)-hitCount), "misses")
	})
}

// nginxConfig is a plain proxy in one process, with persistent connections on both sides and no log.
const nginxConfig = `daemon off; master_process off; pid %[1]s/pid; worker_rlimit_nofile 16384; events { worker_connections 8192; }
http {
  access_log off; keepalive_requests 1000000000;
  client_body_temp_path %[1]s; proxy_temp_path %[1]s; fastcgi_temp_path %[1]s; uwsgi_temp_path %[1]s; scgi_temp_path %[1]s;
  upstream gateway { server %[2]s; keepalive 1024; keepalive_requests 1000000000; }
  server {
    listen %[3]s;
    location = /constant { return 200 "constant"; }
    location / { proxy_pass http://gateway; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Authorization "Bearer %[4]s"; }
  }
}`

func (h *host) startNginx(b *testing.B) (url string, pid int) {
	executable, err := exec.LookPath("/usr/sbin/nginx")
	require.NoError(b, err, "install nginx")
	token, err := os.ReadFile(h.GetNode("edge-0").CredentialsFile)
	require.NoError(b, err)
	directory, address := b.TempDir(), fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(b))
	path := filepath.Join(directory, "nginx.conf")
	require.NoError(b, os.WriteFile(path, fmt.Appendf(nil, nginxConfig, directory, h.GetNode("gateway-0").Address, address, strings.TrimSpace(string(token))), 0o600))
	return "http://" + address, startServer(b, address, executable, "-e", "stderr", "-c", path)
}

func readCPUTime(b *testing.B, pid int) (total time.Duration) {
	threads, err := procfs.AllThreads(pid)
	require.NoError(b, err)
	for _, thread := range threads {
		stat, err := thread.Schedstat()
		require.NoError(b, err)
		total += time.Duration(stat.RunningNanoseconds)
	}
	return total
}

// measureStolenTime returns a function that reports the share of the machine's busy time which its host has withheld.
func measureStolenTime(b *testing.B) (report func()) {
	readTimes := func() (stolenSeconds, busySeconds float64) {
		system, err := procfs.NewDefaultFS()
		require.NoError(b, err)
		stat, err := system.Stat()
		require.NoError(b, err)
		return stat.CPUTotal.Steal, stat.CPUTotal.User + stat.CPUTotal.System + stat.CPUTotal.SoftIRQ + stat.CPUTotal.Steal
	}
	stolenBefore, busyBefore := readTimes()
	return func() {
		stolen, busy := readTimes()
		b.ReportMetric(100*(stolen-stolenBefore)/(busy-busyBefore), "stolen-%")
	}
}

// BenchmarkGetCost compares the CPU time of a linearizable get in the edge process and in nginx, in alternating seconds.
// Gets arrive at random times, and a few of 20,000 values of 1 KiB get most of them.
func BenchmarkGetCost(b *testing.B) {
	const keyCount, slotCount = 20_000, 4
	h := startHost(b, 1)
	tenantIDs, gateway := h.createTenants(b, 100), h.GetNode("gateway-0")
	edgeURL, edgePID := h.startEdge(b, gateway.Address)
	nginxURL, nginxPID := h.startNginx(b)
	proxies := []struct {
		name, pathFormat string
		binding
		pid int
	}{{"edge", "/%d?urlencoded=true", newBinding(edgeURL), edgePID}, {"nginx", "/v1/keys/%d", newBinding(nginxURL), nginxPID}}
	values := make([][]byte, keyCount)
	require.NoError(b, runConcurrently(keyCount, 256, func(key int) error {
		values[key] = history.MakeValue(1, uint64(key), 1<<10)
		return proxies[0].putValue(tenantIDs[key%len(tenantIDs)], fmt.Sprintf(proxies[0].pathFormat, key), values[key])
	}))
	keys := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, keyCount-1)
	for _, rate := range []int{1000, 5000, 10_000, 20_000} {
		b.Run(fmt.Sprint(rate, "_per_second"), func(b *testing.B) {
			var costs, gatewayCosts [2][]time.Duration
			defer measureStolenTime(b)()
			for slot := range 2 * (1 + slotCount) {
				proxy := proxies[slot%2]
				proxyBefore, gatewayBefore := readCPUTime(b, proxy.pid), readCPUTime(b, gateway.PID)
				require.NoError(b, runAtRate(rate, keys, func(key int) error {
					_, err := proxy.checkGet(tenantIDs[key%len(tenantIDs)], fmt.Sprintf(proxy.pathFormat, key), values[key])
					return err
				}))
				if slot >= 2 { // The first slots open the connections.
					costs[slot%2] = append(costs[slot%2], (readCPUTime(b, proxy.pid)-proxyBefore)/time.Duration(rate))
					gatewayCosts[slot%2] = append(gatewayCosts[slot%2], (readCPUTime(b, gateway.PID)-gatewayBefore)/time.Duration(rate))
				}
			}
			getMean := func(durations []time.Duration) (microseconds float64) {
				for _, duration := range durations {
					microseconds += duration.Seconds() * 1e6 / slotCount
				}
				return microseconds
			}
			for index, proxy := range proxies {
				b.ReportMetric(getMean(costs[index]), proxy.name+"-µs")
				b.ReportMetric(getMean(gatewayCosts[index]), "gateway-behind-"+proxy.name+"-µs")
			}
			b.ReportMetric(getMean(costs[0])/getMean(costs[1]), "ratio")
			b.Logf("edge: %v; nginx: %v", costs[0], costs[1])
		})
	}
}

// runAtRate starts rate gets within about a second, as a Poisson process, and returns once they have ended.
func runAtRate(rate int, keys *rand.Zipf, get func(key int) error) error {
	var failure atomic.Pointer[error]
	var gets sync.WaitGroup
	pending := make(chan int)
	for range 1024 {
		gets.Go(func() {
			for key := range pending {
				if err := get(key); err != nil {
					failure.Store(&err)
				}
			}
		})
	}
	dueAt := time.Now()
	for range rate {
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
		for time.Now().Before(dueAt) { // A sleep lasts a millisecond, and would send the gets in bursts.
			runtime.Gosched()
		}
		pending <- int(keys.Uint64())
	}
	close(pending)
	gets.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
