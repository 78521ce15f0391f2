package api_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/transfer"
	"github.com/corvane/certkv/internal/cluster/body"
)

// dataset describes the values of a comparison.
type dataset struct {
	content
	size                 string
	valueBytes, keyCount int
}

func newSmallDataset(kind content) dataset { return dataset{kind, "small", 300, 20_000} }

func newLargeDataset(kind content) dataset { return dataset{kind, "large", 16 << 20, 12} }

func formatKey(index int) string { return fmt.Sprintf("key-%06d", index) }

func (d dataset) generateValues() [][]byte {
	return mapConcurrently(d.keyCount, func(int) []byte { return d.generateValue(d.valueBytes) })
}

// writeRecords writes new values as an export or as wrangler's array, and returns the path.
func (d dataset) writeRecords(b *testing.B, isArray bool) string {
	records := mapConcurrently(d.keyCount, func(index int) []byte {
		value := d.generateValue(d.valueBytes)
		if isArray {
			return d.encodeRecord(formatKey(index), value, "")
		}
		return d.encodeRecord(formatKey(index), value, fmt.Sprintf(`,"hash":"%s"`, body.Sum(value)))
	})
	text := bytes.Join(records, []byte("\n"))
	if isArray {
		text = fmt.Appendf(nil, "[%s]", bytes.Join(records, []byte(",\n")))
	}
	path := filepath.Join(b.TempDir(), "records.json")
	require.NoError(b, os.WriteFile(path, text, 0o600))
	return path
}

func (d dataset) writeDirectory(b *testing.B) string {
	directory := b.TempDir()
	for index, value := range d.generateValues() {
		require.NoError(b, os.WriteFile(filepath.Join(directory, formatKey(index)), value, 0o600))
	}
	return directory
}

// runForKeys calls run for each key's index, with the default concurrency of import and export.
func (d dataset) runForKeys(b *testing.B, run func(index int) error) {
	var calls errgroup.Group
	calls.SetLimit(transfer.DefaultConcurrency)
	for index := range d.keyCount {
		calls.Go(func() error { return run(index) })
	}
	require.NoError(b, calls.Wait())
}

// measureTime reports the elapsed time of the function that prepare returns.
func measureTime(b *testing.B, name string, prepare func(b *testing.B) func()) {
	b.Run(name, func(b *testing.B) {
		var elapsed time.Duration
		for range b.N {
			run := prepare(b)
			require.NoError(b, exec.Command("sync", "--file-system", cluster.Directory).Run())
			start := time.Now()
			run()
			elapsed += time.Since(start)
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(elapsed.Seconds()*1e3/float64(b.N), "ms")
	})
}

func (n namespace) runCLI(b *testing.B, arguments ...string) {
	command := exec.Command(cluster.Executable, append(arguments, "--endpoints", description.Gateways[0])...)
	command.Env = append(os.Environ(), "CERTKV_TOKEN="+n.Token)
	output, err := command.CombinedOutput()
	require.NoError(b, err, "%s", output)
}

// sendNative makes one request with net/http, and passes a successful response's body to consume.
func (n namespace) sendNative(method, target string, content []byte, consume func(*http.Response) error) error {
	request, err := http.NewRequest(method, description.Gateways[0]+target, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+n.Token)
	if consume == nil {
		consume = discardBody
	}
	return consumeResponse(request, consume)
}

func (n namespace) listNative(b *testing.B, visit func(client.Entry)) {
	for cursor := ""; ; {
		var page client.Page
		require.NoError(b, n.sendNative("GET", strings.TrimSuffix("/v1/keys?cursor="+cursor, "?cursor="), nil, func(received *http.Response) error {
			return json.NewDecoder(received.Body).Decode(&page)
		}))
		for _, entry := range page.Entries {
			visit(entry)
		}
		if cursor = page.Cursor; cursor == "" {
			return
		}
	}
}

// exportNative lists the keys, streams their values into one file in parallel, and fsyncs it. It verifies nothing.
func (n namespace) exportNative(b *testing.B, path string) {
	file, err := os.Create(path)
	require.NoError(b, err)
	var calls errgroup.Group
	calls.SetLimit(transfer.DefaultConcurrency)
	var offset int64
	n.listNative(b, func(entry client.Entry) {
		output := io.NewOffsetWriter(file, offset)
		offset += entry.Size
		calls.Go(func() error {
			return n.sendNative("GET", "/v1/keys/"+entry.Key, nil, func(received *http.Response) error {
				_, err := io.CopyBuffer(output, received.Body, make([]byte, min(entry.Size, 256<<10)))
				return err
			})
		})
	})
	require.NoError(b, cmp.Or(calls.Wait(), file.Sync(), file.Close()))
}

// BenchmarkTransfer compares the import and export commands with native requests from this process.
func BenchmarkTransfer(b *testing.B) {
	for _, kind := range contents {
		for _, d := range []dataset{newSmallDataset(kind), newLargeDataset(kind)} {
			b.Run(d.size+"/"+d.name, d.compareTransfers)
		}
	}
}

func (d dataset) compareTransfers(b *testing.B) {
	n := createNamespace(b)
	prepareNativeImport := func(b *testing.B) func() {
		directory := d.writeDirectory(b)
		return func() {
			d.runForKeys(b, func(index int) error {
				value, err := os.ReadFile(filepath.Join(directory, formatKey(index)))
				return cmp.Or(err, n.sendNative("PUT", "/v1/keys/"+formatKey(index), value, nil))
			})
		}
	}
	prepareNativeImport(b)() // the first puts of a size also grow the nodes' heaps
	measureTime(b, "import/native", prepareNativeImport)
	measureImport := func(format string, writeInput func(*testing.B) string) {
		measureTime(b, "import/"+format, func(b *testing.B) func() {
			path := writeInput(b)
			return func() { n.runCLI(b, "import", path) }
		})
	}
	measureImport("directory", d.writeDirectory)
	measureImport("lines", func(b *testing.B) string { return d.writeRecords(b, false) })
	measureImport("array", func(b *testing.B) string { return d.writeRecords(b, true) })
	measureExport := func(name string, export func(b *testing.B, path string)) {
		measureTime(b, "export/"+name, func(b *testing.B) func() {
			// Both sides find the values in the gateway's cache.
			n.exportNative(b, filepath.Join(b.TempDir(), "warmup"))
			return func() { export(b, filepath.Join(b.TempDir(), "export")) }
		})
	}
	measureExport("native", n.exportNative)
	measureExport("command", func(b *testing.B, path string) { n.runCLI(b, "export", path) })
}

// BenchmarkClient compares the Go client with net/http. Both sides return each value in memory.
func BenchmarkClient(b *testing.B) {
	for _, d := range []dataset{newSmallDataset(escapesContent), newLargeDataset(binaryContent)} {
		n := createNamespace(b)
		store, err := client.New(client.Config{Endpoints: description.Gateways, Token: n.Token})
		require.NoError(b, err)
		measurePuts := func(name string, put func(key string, value []byte) error) {
			measureTime(b, d.size+"/put/"+name, func(b *testing.B) func() {
				values := d.generateValues()
				return func() { d.runForKeys(b, func(index int) error { return put(formatKey(index), values[index]) }) }
			})
		}
		measurePuts("warmup", func(key string, value []byte) error { return n.sendNative("PUT", "/v1/keys/"+key, value, nil) })
		measurePuts("native", func(key string, value []byte) error { return n.sendNative("PUT", "/v1/keys/"+key, value, nil) })
		measurePuts("client", func(key string, value []byte) error {
			_, err := store.Put(b.Context(), key, value, nil)
			return err
		})
		measureGets := func(name string, get func(key string) error) {
			measureTime(b, d.size+"/get/"+name, func(b *testing.B) func() {
				getAll := func() { d.runForKeys(b, func(index int) error { return get(formatKey(index)) }) }
				getAll()
				return getAll
			})
		}
		measureGets("native", func(key string) error {
			return n.sendNative("GET", "/v1/keys/"+key, nil, func(received *http.Response) error {
				_, err := io.ReadFull(received.Body, make([]byte, received.ContentLength))
				return err
			})
		})
		measureGets("client", func(key string) error {
			_, err := store.Get(b.Context(), key, nil)
			return err
		})
		measureTime(b, d.size+"/list/native", func(b *testing.B) func() { return func() { n.listNative(b, func(client.Entry) {}) } })
		measureTime(b, d.size+"/list/client", func(b *testing.B) func() {
			return func() {
				for _, err := range store.List(b.Context(), client.ListOptions{}) {
					require.NoError(b, err)
				}
			}
		})
		store.Close()
	}
}

// BenchmarkCommand compares single commands with curl. Each figure is for runCount processes, one after another.
func BenchmarkCommand(b *testing.B) {
	const runCount = 12
	for _, d := range []dataset{{escapesContent, "small", 300, 5000}, {binaryContent, "large", 16 << 20, runCount}} {
		n := createNamespace(b)
		n.runCLI(b, "import", d.writeDirectory(b))
		runCurl := func(b *testing.B, target string, arguments ...string) {
			arguments = append(arguments, "--silent", "--show-error", "--fail", "--header", "Authorization: Bearer "+n.Token, description.Gateways[0]+target)
			output, err := exec.Command("curl", arguments...).CombinedOutput()
			require.NoError(b, err, "%s", output)
		}
		measureRuns := func(name string, run func(b *testing.B, key, path string)) {
			measureTime(b, d.size+"/"+name, func(b *testing.B) func() {
				directory := dataset{d.content, d.size, d.valueBytes, runCount}.writeDirectory(b)
				return func() {
					for index := range runCount {
						run(b, formatKey(index), filepath.Join(directory, formatKey(index)))
					}
				}
			})
		}
		measureRuns("put/warmup", func(b *testing.B, key, path string) { runCurl(b, "/v1/keys/"+key, "--upload-file", path) })
		measureRuns("put/curl", func(b *testing.B, key, path string) { runCurl(b, "/v1/keys/"+key, "--upload-file", path) })
		measureRuns("put/command", func(b *testing.B, key, path string) { n.runCLI(b, "put", key, "--file", path) })
		measureRuns("get/warmup", func(b *testing.B, key, path string) { runCurl(b, "/v1/keys/"+key, "--output", path+".copy") })
		measureRuns("get/curl", func(b *testing.B, key, path string) { runCurl(b, "/v1/keys/"+key, "--output", path+".copy") })
		measureRuns("get/command", func(b *testing.B, key, path string) { n.runCLI(b, "get", key, "--output", path+".copy") })
		measureRuns("list/curl", func(b *testing.B, _, _ string) { runCurl(b, "/v1/keys?limit=1000") })
		measureRuns("list/command", func(b *testing.B, _, _ string) { n.runCLI(b, "list", "--limit", "1000") })
	}
}
