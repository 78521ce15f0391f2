package edge_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
)

const (
	watchingHostCount  = 2000
	watchedTenantCount = 1000
	subjectCount       = 20_000
	watchersPerSubject = 5
	watcherCount       = subjectCount * watchersPerSubject
	watchedPutRate     = 200
	otherGetRate       = 5000
)

// slotSeconds is at most 100, in which every subject gets a put.
var slotSeconds = flag.Int("slot-seconds", 70, "duration of a slot of BenchmarkWatchers; a shorter one may miss the gateway's garbage collections")

func countPutsPerSlot() int { return watchedPutRate * *slotSeconds }

// subject is a key that is watched by itself, or through its prefix.
type subject struct {
	token, prefix string
	isFeed        bool
	// Only one put of a subject runs at a time, and none while watchers start.
	version uint64
}

func (s *subject) getPath() string { return "/v1/keys/" + s.prefix + "key" }

// notification is the time at which a put's or a watcher's reply arrived.
type notification struct {
	subject    *subject
	version    uint64
	receivedAt time.Time
}

func (s *subject) putValue(ctx context.Context, sender simulatedHost) (notification, error) {
	received, err := sender.sendRequest(ctx, http.StatusOK, s.token, http.MethodPut, s.getPath(), "", s.prefix)
	receivedAt := time.Now()
	var entry client.Entry
	if err == nil {
		err = json.Unmarshal([]byte(received.body), &entry)
	}
	s.version = entry.Version
	return notification{s, entry.Version, receivedAt}, err
}

// watch sends each change to notifications, until ctx ends.
func (s *subject) watch(ctx context.Context, sender simulatedHost, notifications chan<- notification) (err error) {
	var page client.ChangePage
	if s.isFeed {
		page, err = sender.getChanges(ctx, s.token, "prefix="+s.prefix)
	}
	for etag := formatETag(s.version); err == nil; {
		var version uint64
		if s.isFeed {
			page, err = sender.getChanges(ctx, s.token, "wait=300&prefix="+s.prefix+"&cursor="+page.Cursor)
			if len(page.Changes) == 1 && page.Changes[0].Key == s.prefix+"key" {
				version = page.Changes[0].Version
			}
		} else {
			var received reply
			if received, err = sender.sendRequest(ctx, http.StatusOK, s.token, http.MethodGet, s.getPath()+"?wait=300", etag, ""); received.body == s.prefix {
				etag = received.etag
				_, err = fmt.Sscanf(etag, `"%d"`, &version)
			}
		}
		if err == nil {
			notifications <- notification{s, version, time.Now()} // A wrong reply has version 0, which no put has.
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil
	}
	return err
}

// watchLoad has the puts of watched keys, and the gets of another tenant.
type watchLoad struct {
	// subjects has subjectCount that can have watchers, and then as many that have none.
	subjects []*subject
	writer   simulatedHost
	// readers has one for the gateway with the watchers, and one for the reference gateway, which has none.
	readers     [2]simulatedHost
	readerToken string
	otherKeys   *rand.Zipf
}

func formatOtherValue(key int) string { return strings.Repeat(fmt.Sprintf("%08d", key), 128) }

func (h *host) prepareWatchLoad(b *testing.B) *watchLoad {
	const otherKeyCount = 5000
	senders := h.newSimulatedHosts(b, 3, 0)
	senders[2].baseURL = h.Admin.Endpoints[1]
	keys := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, otherKeyCount-1)
	load := &watchLoad{make([]*subject, 2*subjectCount), senders[0], [2]simulatedHost(senders[1:]), h.Token, keys}
	require.NoError(b, runConcurrently(watchedTenantCount, 256, func(tenantIndex int) error {
		tenant, err := h.admin.CreateTenant(b.Context(), fmt.Sprint("tenant-", tenantIndex))
		for index := tenantIndex; index < len(load.subjects) && err == nil; index += watchedTenantCount {
			load.subjects[index] = &subject{token: tenant.Token, prefix: fmt.Sprintf("config/%d/", index), isFeed: index < subjectCount/2}
			_, err = load.subjects[index].putValue(b.Context(), load.writer)
		}
		return err
	}))
	require.NoError(b, runConcurrently(otherKeyCount, 256, func(key int) error {
		_, err := load.writer.sendRequest(b.Context(), http.StatusOK, h.Token, http.MethodPut, fmt.Sprint("/v1/keys/", key), "", formatOtherValue(key))
		return err
	}))
	return load
}

// runSlot puts each of subjects at most once.
func (l *watchLoad) runSlot(b *testing.B, subjects []*subject) (getDurations [2][]time.Duration, puts map[*subject]notification) {
	// A collection here would scan the stacks of all watchers, and delay the gets that this process times.
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	puts = map[*subject]notification{}
	var mutex sync.Mutex
	var tasks errgroup.Group
	tasks.Go(func() error {
		ticker := time.NewTicker(time.Second / watchedPutRate)
		defer ticker.Stop()
		for _, index := range rand.Perm(len(subjects))[:countPutsPerSlot()] {
			<-ticker.C
			tasks.Go(func() error {
				put, err := subjects[index].putValue(b.Context(), l.writer)
				mutex.Lock()
				defer mutex.Unlock()
				puts[put.subject] = put
				return err
			})
		}
		return nil
	})
	for range *slotSeconds {
		require.NoError(b, runAtRate(len(l.readers)*otherGetRate, l.otherKeys, func(key int) error {
			readerIndex, startedAt := rand.IntN(len(l.readers)), time.Now()
			received, err := l.readers[readerIndex].sendRequest(b.Context(), http.StatusOK, l.readerToken, http.MethodGet, fmt.Sprint("/v1/keys/", key), "", "")
			duration := time.Since(startedAt)
			if err == nil && received.body != formatOtherValue(key) {
				err = fmt.Errorf("key %d has the value %.20q", key, received.body)
			}
			mutex.Lock()
			defer mutex.Unlock()
			getDurations[readerIndex] = append(getDurations[readerIndex], duration)
			return err
		}))
	}
	require.NoError(b, tasks.Wait())
	return getDurations, puts
}

// measureLiveBytes returns the gateway's heap and stacks after a collection.
func (h *host) measureLiveBytes(b *testing.B) float64 {
	for range 2 { // A sync.Pool keeps its items through one collection.
		h.fetchDiagnostics(b, "/debug/pprof/heap?gc=1")
	}
	return h.readGatewayMetric(b, "go_memstats_heap_alloc_bytes") + h.readGatewayMetric(b, "go_memstats_stack_inuse_bytes")
}

// BenchmarkWatchers runs rounds of three slots with the same rates of puts and gets: without hosts and watchers, with
// watchers that only wait, and with puts that notify them.
// The reference gateway gets as many gets at the same time. A ratio to it omits the machine's noise, and also what
// the watchers cost the control nodes.
// A watcher's delay counts from the reply to the put, so it is negative if the watcher learns first.
func BenchmarkWatchers(b *testing.B) {
	h := startHost(b, 2)
	load, gatewayPID := h.prepareWatchLoad(b), h.GetNode("gateway-0").PID
	watched, unwatched := load.subjects[:subjectCount], load.subjects[subjectCount:]
	runSlot := func(b *testing.B, name string, subjects []*subject) (p99 time.Duration, puts map[*subject]notification) {
		const collectionCount = "go_gc_duration_seconds_count"
		cpuBefore, collectionsBefore := readCPUTime(b, gatewayPID), h.readGatewayMetric(b, collectionCount)
		durations, puts := load.runSlot(b, subjects)
		b.ReportMetric(h.readGatewayMetric(b, collectionCount)-collectionsBefore, name+"-collections")
		b.ReportMetric((readCPUTime(b, gatewayPID)-cpuBefore).Seconds()/float64(*slotSeconds), name+"-gateway-cores")
		p99 = getPercentile(durations[0], 99)
		b.ReportMetric(float64(getPercentile(durations[0], 50).Microseconds()), name+"-get-µs-p50")
		b.ReportMetric(float64(p99.Microseconds()), name+"-get-µs-p99")
		b.ReportMetric(p99.Seconds()/getPercentile(durations[1], 99).Seconds(), name+"-p99/reference")
		return p99, puts
	}
	for range 3 {
		b.Run("round", func(b *testing.B) {
			defer measureStolenTime(b)()
			p99Alone, _ := runSlot(b, "alone", watched)
			bytesAlone := h.measureLiveBytes(b)

			hosts := h.newSimulatedHosts(b, watchingHostCount, 0)
			require.NoError(b, runConcurrently(len(hosts), 64, func(index int) error {
				_, err := hosts[index].getChanges(b.Context(), h.Token, "")
				return err
			}))
			bytesWithHosts := h.measureLiveBytes(b)
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			notifications := make(chan notification, 2*watchersPerSubject*countPutsPerSlot())
			watchers := h.startWaits(ctx, b, watcherCount, func(ctx context.Context, index int) error {
				return watched[index/watchersPerSubject].watch(ctx, hosts[index%len(hosts)], notifications)
			})
			b.ReportMetric((bytesWithHosts-bytesAlone)/watchingHostCount, "bytes/host")
			b.ReportMetric((h.measureLiveBytes(b)-bytesWithHosts)/watcherCount, "bytes/watcher")
			p99Waiting, _ := runSlot(b, "waiting", unwatched)
			b.ReportMetric(p99Waiting.Seconds()/p99Alone.Seconds(), "waiting-p99/alone")
			p99Notified, puts := runSlot(b, "notified", watched)
			b.ReportMetric(p99Notified.Seconds()/p99Alone.Seconds(), "notified-p99/alone")
			b.ReportMetric(h.readGatewayMetric(b, "process_resident_memory_bytes")/(1<<20), "resident-MiB")

			delays := receiveDelays(b, notifications, puts)
			b.ReportMetric(getPercentile(delays, 50).Seconds()*1e3, "delay-ms-p50")
			b.ReportMetric(getPercentile(delays, 99).Seconds()*1e3, "delay-ms-p99")
			h.waitForWaitingCount(b.Context(), b, watcherCount)
			cancel()
			require.NoError(b, watchers.Wait())
			require.Empty(b, notifications)
			h.waitForWaitingCount(b.Context(), b, 0)
		})
	}
}

// receiveDelays expects every watcher of each put to learn its version.
func receiveDelays(b *testing.B, notifications <-chan notification, puts map[*subject]notification) (delays []time.Duration) {
	counts := map[*subject]int{}
	for len(delays) < watchersPerSubject*len(puts) {
		select {
		case received := <-notifications:
			put, isPut := puts[received.subject]
			counts[received.subject]++
			require.True(b, isPut && received.version == put.version && counts[received.subject] <= watchersPerSubject,
				"notification %d of %s has version %d, expected %d", counts[received.subject], received.subject.prefix, received.version, put.version)
			delays = append(delays, received.receivedAt.Sub(put.receivedAt))
		case <-time.After(waitTimeout):
			b.Fatalf("%d notifications arrived, expected %d", len(delays), watchersPerSubject*len(puts))
		}
	}
	return delays
}
