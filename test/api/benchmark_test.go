package api_test

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// measureClusterCPU returns the time that the threads of all nodes have run.
func measureClusterCPU(b *testing.B) (total time.Duration) {
	for _, node := range description.Nodes {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", node.PID))
		require.NoError(b, err)
		for _, path := range paths {
			if content, err := os.ReadFile(path); err == nil {
				nanoseconds, err := strconv.ParseInt(strings.Fields(string(content))[0], 10, 64)
				require.NoError(b, err)
				total += time.Duration(nanoseconds)
			}
		}
	}
	return total
}

// runRequests reports the cluster's CPU time and the elapsed time for each of keyCount keys.
func runRequests(b *testing.B, name string, keyCount, concurrency int, buildRequests func() []*http.Request) {
	b.Run(name, func(b *testing.B) {
		var cpu, elapsed time.Duration
		for range b.N {
			requests := buildRequests()
			var calls errgroup.Group
			calls.SetLimit(concurrency)
			startCPU, start := measureClusterCPU(b), time.Now()
			for _, request := range requests {
				calls.Go(func() error { return discardResponse(request) })
			}
			require.NoError(b, calls.Wait())
			elapsed += time.Since(start)
			cpu += measureClusterCPU(b) - startCPU
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(cpu.Seconds()*1e6/float64(b.N*keyCount), "cpu-us/key")
		b.ReportMetric(elapsed.Seconds()*1e6/float64(b.N*keyCount), "us/key")
	})
}

func discardResponse(request *http.Request) error {
	received, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	if _, err = io.Copy(io.Discard, received.Body); received.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s has status %d", request.Method, request.URL, received.StatusCode)
	}
	return cmp.Or(err, received.Body.Close())
}

// BenchmarkWorkersKV compares each route with the native requests that do the same work. Use -benchtime=1x.
func BenchmarkWorkersKV(b *testing.B) {
	for _, input := range []struct{ size, keyCount, batchSize, concurrency int }{{200, 20_000, 100, 64}, {4 << 20, 32, 4, 8}} {
		n, filler := createNamespace(b), strings.Repeat("x", input.size-16)
		newValue := func(int) string { return fmt.Sprintf("%016x%s", rand.Uint64(), filler) }
		run := func(name string, step int, build func(key string, index int) *http.Request) {
			// Bulk requests of small values get fewer connections, so that they do not have far more keys in progress.
			runRequests(b, fmt.Sprintf("%dB/%s", input.size, name), input.keyCount, max(8, input.concurrency/step), func() (requests []*http.Request) {
				for index := 0; index < input.keyCount; index += step {
					requests = append(requests, build(fmt.Sprint("key-", index), index))
				}
				return requests
			})
		}
		joinBatch := func(first int, format func(key string) string) string {
			elements := make([]string, input.batchSize)
			for offset := range elements {
				elements[offset] = format(fmt.Sprint("key-", first+offset))
			}
			return "[" + strings.Join(elements, ",") + "]"
		}
		buildPut := func(key string, index int) *http.Request {
			return newRequest(b, n.Token, "PUT", "/v1/keys/"+key, newValue(index))
		}
		// A put does not fill the gateway's cache, so the first get after it fetches the value.
		runGets := func(name string, step int, build func(key string, index int) *http.Request) {
			run("GET/"+name+"-first", step, build)
			run("GET/"+name+"-cached", step, build)
		}
		run("PUT/warmup", 1, buildPut)
		run("GET/warmup", 1, func(key string, _ int) *http.Request { return newRequest(b, n.Token, "GET", "/v1/keys/"+key, "") })
		run("PUT/native", 1, buildPut)
		runGets("native", 1, func(key string, _ int) *http.Request { return newRequest(b, n.Token, "GET", "/v1/keys/"+key, "") })
		run("PUT/single", 1, func(key string, index int) *http.Request {
			return n.newRequest(b, "PUT", "/values/"+key, newValue(index))
		})
		runGets("single", 1, func(key string, _ int) *http.Request { return n.newRequest(b, "GET", "/values/"+key, "") })
		run("PUT/multipart", 1, func(key string, index int) *http.Request {
			return n.newRequest(b, "PUT", "/values/"+key, encodeForm("value", newValue(index), "metadata", "{}"), "Content-Type", formType)
		})
		for _, name := range []string{"bulk", "bulk-escapes"} {
			run("PUT/"+name, input.batchSize, func(_ string, first int) *http.Request {
				return n.newRequest(b, "PUT", "/bulk", joinBatch(first, func(key string) string { return `{"key":"` + key + `","value":"` + newValue(0) + `"}` }))
			})
			runGets(name, input.batchSize, func(_ string, first int) *http.Request {
				return n.newRequest(b, "POST", "/bulk/get", `{"keys":`+joinBatch(first, strconv.Quote)+"}")
			})
			filler = strings.Repeat(`xxxxxxxxxxx\"`, len(filler)/12)
		}
		if input.keyCount >= 1000 {
			run("list/native", 100, func(string, int) *http.Request { return newRequest(b, n.Token, "GET", "/v1/keys?limit=100", "") })
			run("list/workers", 100, func(string, int) *http.Request { return n.newRequest(b, "GET", "/keys?limit=100", "") })
		}
	}
}
