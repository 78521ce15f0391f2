package api_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/platform/buffer"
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

// consumeResponse sends request, and passes a successful response to consume.
func consumeResponse(request *http.Request, consume func(*http.Response) error) error {
	received, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	if received.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s has status %d", request.Method, request.URL, received.StatusCode)
	} else {
		err = consume(received)
	}
	return cmp.Or(err, received.Body.Close())
}

func discardBody(received *http.Response) error {
	_, err := io.Copy(io.Discard, received.Body)
	return err
}

// quoteBody encodes the body as a JSON string, as a bulk get returns it. It recycles both buffers.
func quoteBody(received *http.Response) error {
	value, quoted := buffer.Get(int(received.ContentLength)), buffer.Get(2*int(received.ContentLength))
	defer buffer.Put(value)
	defer buffer.Put(quoted)
	_, err := io.ReadFull(received.Body, value)
	if err == nil {
		_, err = jsontext.AppendQuote(quoted[:0], value)
	}
	return err
}

// unquotingBody decodes a JSON string when its request is sent, as a bulk put does. It recycles its buffer.
type unquotingBody struct {
	quoted, value []byte
	reader        bytes.Reader
}

func (u *unquotingBody) Read(destination []byte) (count int, err error) {
	if u.value == nil {
		if u.value, err = jsontext.AppendUnquote(buffer.Get(len(u.quoted))[:0], u.quoted); err != nil {
			return 0, err
		}
		u.reader.Reset(u.value)
	}
	return u.reader.Read(destination)
}

func (u *unquotingBody) Close() error {
	buffer.Put(u.value)
	return nil
}

// largeValuesInFlight is the number of values in 8 concurrent bulk requests.
const largeValuesInFlight = 32

// BenchmarkWorkersKV compares each route with the native requests that do the same work. Use -benchtime=1x.
// A run for one content at a time keeps the gateway's cache from filling.
func BenchmarkWorkersKV(b *testing.B) {
	for _, kind := range contents {
		for _, r := range []routeComparison{{dataset{kind, "small", 200, 20_000}, 100, 64, discardBody}, {dataset{kind, "large", 4 << 20, largeValuesInFlight}, 4, 8, discardBody}} {
			b.Run(r.size+"/"+r.name, r.compareRoutes)
		}
	}
}

type routeComparison struct {
	dataset
	batchSize, concurrency int
	consume                func(*http.Response) error
}

// route builds one request for every step keys.
type route struct {
	step  int
	build func(firstIndex int) *http.Request
}

// measure runs the routes in order, and reports the last.
func (r routeComparison) measure(b *testing.B, name string, routes ...route) {
	b.Run(name, func(b *testing.B) {
		var cpu, elapsed time.Duration
		for range b.N {
			for _, preparation := range routes[:len(routes)-1] {
				r.sendRequests(b, preparation)
			}
			runCPU, runElapsed := r.sendRequests(b, routes[len(routes)-1])
			cpu, elapsed = cpu+runCPU, elapsed+runElapsed
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(cpu.Seconds()*1e6/float64(b.N*r.keyCount), "cpu-us/key")
		b.ReportMetric(elapsed.Seconds()*1e6/float64(b.N*r.keyCount), "us/key")
	})
}

// sendRequests returns the cluster's CPU time and the elapsed time.
func (r routeComparison) sendRequests(b *testing.B, sent route) (cpu, elapsed time.Duration) {
	requests := mapConcurrently(r.keyCount/sent.step, func(index int) *http.Request { return sent.build(index * sent.step) })
	var calls errgroup.Group
	// Bulk requests of small values get fewer connections, so that they do not have far more keys in progress.
	calls.SetLimit(max(8, r.concurrency/sent.step))
	waitUntilClusterIsIdle(b)
	startCPU, start := measureClusterCPU(b), time.Now()
	for _, request := range requests {
		calls.Go(func() error { return consumeResponse(request, r.consume) })
	}
	require.NoError(b, calls.Wait())
	elapsed = time.Since(start)
	return measureClusterCPU(b) - startCPU, elapsed
}

// waitUntilClusterIsIdle keeps the third copies and the garbage collection of earlier requests out of a measurement.
func waitUntilClusterIsIdle(b *testing.B) {
	const interval, maxIntervalCount = 20 * time.Millisecond, 50
	for range maxIntervalCount {
		startCPU := measureClusterCPU(b)
		time.Sleep(interval)
		if measureClusterCPU(b)-startCPU < interval/4 {
			return
		}
	}
}

func (r routeComparison) encodeBatch(firstIndex int, encode func(key string) string) string {
	return "[" + strings.Join(mapConcurrently(r.batchSize, func(offset int) string { return encode(formatKey(firstIndex + offset)) }), ",") + "]"
}

func (r routeComparison) compareRoutes(b *testing.B) {
	n := createNamespace(b)
	newValue := func() string { return string(r.generateValue(r.valueBytes)) }
	nativePut := route{1, func(index int) *http.Request {
		return newRequest(b, n.Token, "PUT", "/v1/keys/"+formatKey(index), newValue())
	}}
	nativeGet := route{1, func(index int) *http.Request { return newRequest(b, n.Token, "GET", "/v1/keys/"+formatKey(index), "") }}
	// A put of a large value does not fill the gateway's cache, so the first get after it fetches the value.
	measureGets := func(name string, get route) {
		r.measure(b, "get/"+name+"-first", get)
		r.measure(b, "get/"+name+"-cached", get)
	}
	for range 2 { // the first requests also grow the nodes' heaps
		r.sendRequests(b, nativePut)
		r.sendRequests(b, nativeGet)
	}
	r.measure(b, "put/native", nativePut)
	measureGets("native", nativeGet)
	if r.alphabet != nil {
		// These references also convert the JSON strings, for as many large values at once as the bulk requests do. Their CPU time
		// excludes the conversion, which runs in this process.
		quoting := r
		quoting.concurrency, quoting.consume = max(r.concurrency, largeValuesInFlight), quoteBody
		quoting.measure(b, "get/native-quoted", nativeGet, nativeGet, nativeGet)
		unquoting := quoting
		unquoting.consume = discardBody
		unquotedPut := route{1, func(index int) *http.Request {
			request := newRequest(b, n.Token, "PUT", "/v1/keys/"+formatKey(index), "")
			_, quoted, _ := bytes.Cut(r.encodeRecord("", r.generateValue(r.valueBytes), ""), []byte(`"value":`))
			request.Body, request.GetBody, request.ContentLength = &unquotingBody{quoted: quoted[:len(quoted)-1]}, nil, int64(r.valueBytes)
			return request
		}}
		unquoting.measure(b, "put/native-unquoted", unquotedPut, unquotedPut)
		quoting.measure(b, "get/native-quoted-first", nativeGet)
	}
	r.measure(b, "put/single", route{1, func(index int) *http.Request { return n.newRequest(b, "PUT", "/values/"+formatKey(index), newValue()) }})
	measureGets("single", route{1, func(index int) *http.Request { return n.newRequest(b, "GET", "/values/"+formatKey(index), "") }})
	r.measure(b, "put/bulk", route{r.batchSize, func(index int) *http.Request {
		return n.newRequest(b, "PUT", "/bulk", r.encodeBatch(index, func(key string) string { return string(r.encodeRecord(key, r.generateValue(r.valueBytes), "")) }))
	}})
	bulkGet := route{r.batchSize, func(index int) *http.Request {
		return n.newRequest(b, "POST", "/bulk/get", `{"keys":`+r.encodeBatch(index, strconv.Quote)+"}")
	}}
	if r.alphabet != nil {
		measureGets("bulk", bulkGet)
	}
	r.measure(b, "put/multipart", route{1, func(index int) *http.Request {
		return n.newRequest(b, "PUT", "/values/"+formatKey(index), encodeForm("value", newValue(), "metadata", "{}"), "Content-Type", formType)
	}})
	if r.alphabet != nil {
		r.measure(b, "get/bulk-after-native", nativePut, nativeGet, bulkGet)
	}
	if r.keyCount >= 1000 {
		r.measure(b, "list/native", route{100, func(int) *http.Request { return newRequest(b, n.Token, "GET", "/v1/keys?limit=100", "") }})
		r.measure(b, "list/workers", route{100, func(int) *http.Request { return n.newRequest(b, "GET", "/keys?limit=100", "") }})
	}
}
