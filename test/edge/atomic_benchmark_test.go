package edge_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/test/testcluster"
)

const loadDuration = 4 * time.Second

// runWriters repeats write in each writer for loadDuration. It reports the rate, the latencies, and the share of the
// slower half of the writers, which have either even or odd indexes.
func runWriters(b *testing.B, writerCount int, write func(writerIndex int) error) {
	latencies, start := make([][]time.Duration, writerCount), time.Now()
	var writers errgroup.Group
	for index := range writerCount {
		writers.Go(func() error {
			for sentAt := time.Now(); sentAt.Sub(start) < loadDuration; sentAt = time.Now() {
				if err := write(index); err != nil {
					return err
				}
				latencies[index] = append(latencies[index], time.Since(sentAt))
			}
			return nil
		})
	}
	require.NoError(b, writers.Wait())
	elapsed, all, evenCount := time.Since(start), slices.Concat(latencies...), 0
	for index := 0; index < writerCount; index += 2 {
		evenCount += len(latencies[index])
	}
	slices.Sort(all)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(all))/elapsed.Seconds(), "writes/s")
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
	if writerCount > 1 {
		b.ReportMetric(float64(min(evenCount, len(all)-evenCount))/float64(len(all)), "lesser-share")
	}
}

// BenchmarkIncrements has half of the writers at each of two gateways, and checks every result.
func BenchmarkIncrements(b *testing.B) {
	h := testcluster.Start(b, func(options *testcluster.Options) { options.GatewayCount = 2 })
	direct := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}
	for _, protocol := range []string{"http", "stream"} {
		for _, writerCount := range []int{1, 8, 64, 256, 2048} {
			b.Run(fmt.Sprintf("%s/%d", protocol, writerCount), func(b *testing.B) {
				key, results := rand.Text(), make([][]client.Counter, writerCount)
				stores := []*client.Client{connect(b, h.Token, h.Admin.Endpoints[0]), connect(b, h.Token, h.Admin.Endpoints[1])}
				runWriters(b, writerCount, func(index int) (err error) {
					var result *client.Counter
					if protocol == "stream" {
						result, err = stores[index%2].Increment(b.Context(), key, 1, nil)
					} else {
						result, err = postIncrement(direct, h.Admin.Endpoints[index%2]+"/v1/keys/"+key, h.Token)
					}
					if err == nil {
						results[index] = append(results[index], *result)
					}
					return err
				})
				requireExactCount(b, slices.Concat(results...))
			})
		}
	}
}

func postIncrement(sender *http.Client, keyURL, token string) (*client.Counter, error) {
	request, err := http.NewRequest(http.MethodPost, keyURL+"?increment=1", nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {rand.Text()}}
	received, err := sender.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = received.Body.Close() }()
	if received.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d, code %s", received.StatusCode, received.Header.Get("X-Certkv-Error"))
	}
	result := &client.Counter{}
	return result, json.NewDecoder(received.Body).Decode(result)
}

// BenchmarkWritesOfOwnKeys compares increments and atomic writes without conflicts with puts of the same bytes.
func BenchmarkWritesOfOwnKeys(b *testing.B) {
	h := startHost(b, 1)
	h.enableAtomicWrites(b)
	store := connect(b, h.Token, h.Admin.Endpoints...)
	for _, writerCount := range []int{1, 16} {
		measure := func(name string, write func(key string) error) {
			b.Run(fmt.Sprintf("%s/%d", name, writerCount), func(b *testing.B) {
				runWriters(b, writerCount, func(index int) error { return write(fmt.Sprint(name, index)) })
			})
		}
		measure("increment", func(key string) error {
			_, err := store.Increment(b.Context(), key, 1, nil)
			return err
		})
		for _, size := range [][2]int{{1, 100}, {2, 100}, {100, 100}, {100, 10_000}, {1, 1 << 20}} {
			values := make([]client.AtomicPut, size[0])
			for index := range values {
				values[index] = client.AtomicPut{Key: fmt.Sprint(index), Value: make([]byte, size[1])}
				rand.Read(values[index].Value)
			}
			measure(fmt.Sprintf("atomic-%dx%d", size[0], size[1]), func(key string) error {
				puts := slices.Clone(values)
				for index := range puts {
					puts[index].Key += key
				}
				_, err := store.WriteAtomically(b.Context(), client.AtomicWrite{Puts: puts}, nil)
				return err
			})
			measure(fmt.Sprintf("puts-%dx%d", size[0], size[1]), func(key string) error {
				var puts errgroup.Group
				for _, put := range values {
					puts.Go(func() error {
						_, err := store.Put(b.Context(), put.Key+key, put.Value, nil)
						return err
					})
				}
				return puts.Wait()
			})
		}
	}
}
