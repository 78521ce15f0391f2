package api_test

import (
	"fmt"
	"iter"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/encoding/attribute"
)

// historyFixture is a tenant whose requests share batches, so that HTTP does not hide the cost of the index.
type historyFixture struct {
	namespace
	client *client.Client
}

func createHistoryFixture(b *testing.B, period string) historyFixture {
	n := createNamespace(b)
	n.updateTenant(b, 200, fmt.Sprintf(`"history": %q`, period))
	tenant, err := client.New(client.Config{Endpoints: description.Gateways, Token: n.Token})
	require.NoError(b, err)
	return historyFixture{n, tenant}
}

func (f historyFixture) putKeys(b *testing.B, putCount, keyCount int) {
	var puts errgroup.Group
	puts.SetLimit(512)
	for index := range putCount {
		puts.Go(func() error {
			_, err := f.client.Put(b.Context(), formatKey(index%keyCount), []byte(buildRandomValue(200)), nil)
			return err
		})
	}
	require.NoError(b, puts.Wait())
}

// measureOnce reports the cost of run, which handles itemCount items.
func measureOnce(b *testing.B, name string, itemCount int, run func(b *testing.B)) {
	b.Run(name, func(b *testing.B) {
		waitUntilClusterIsIdle(b)
		startCPU, start := measureClusterCPU(b), time.Now()
		run(b)
		b.ReportMetric(time.Since(start).Seconds()*1e3, "ms")
		b.ReportMetric((measureClusterCPU(b)-startCPU).Seconds()*1e6/float64(itemCount), "cpu-us/item")
		b.ReportMetric(0, "ns/op")
	})
}

// BenchmarkHistoryPuts alternates between tenants without and with history. Use -benchtime=1x.
func BenchmarkHistoryPuts(b *testing.B) {
	const keyCount = 100_000
	for range 4 {
		for _, period := range []string{"0s", "1h"} {
			f := createHistoryFixture(b, period)
			for _, name := range []string{"create", "replace"} {
				measureOnce(b, name+"/history-"+period, keyCount, func(b *testing.B) { f.putKeys(b, keyCount, keyCount) })
			}
		}
	}
}

// BenchmarkHistoryReads replaces every key after as_of, and then reverts that. Use -benchtime=1x.
func BenchmarkHistoryReads(b *testing.B) {
	for _, size := range []struct{ keyCount, putCount int }{{10, 10}, {1, 100_000}, {200_000, 200_000}} {
		f, name := createHistoryFixture(b, "1h"), fmt.Sprintf("%d-keys-%d-puts/", size.keyCount, size.putCount)
		f.putKeys(b, size.keyCount, size.keyCount)
		asOf := f.takeTime(b)
		asOfMs, _ := attribute.ParseUnixMs(asOf)
		f.putKeys(b, size.putCount, size.keyCount)
		reads := routeComparison{dataset: dataset{keyCount: 2000}, concurrency: 8, consume: discardBody}
		for _, target := range [][2]string{{"get", "/v1/key?key=%s"}, {"get-past", "/v1/key?key=%s&as_of=" + asOf}, {"versions-10", "/v1/versions?key=%s&limit=10"}} {
			reads.measure(b, name+target[0], route{1, func(index int) *http.Request {
				return newRequest(b, f.Token, "GET", fmt.Sprintf(target[1], formatKey(index*97%size.keyCount)), "")
			}})
		}
		for listName, options := range map[string]client.ListOptions{"list": {}, "list-past": {AsOf: time.UnixMilli(asOfMs)}} {
			measureOnce(b, name+listName, size.keyCount, func(b *testing.B) {
				require.Equal(b, size.keyCount, countItems(b, f.client.List(b.Context(), options)))
			})
		}
		versionCount := 1 + size.putCount/size.keyCount
		measureOnce(b, name+"versions-all", versionCount, func(b *testing.B) {
			require.Equal(b, versionCount, countItems(b, f.client.ListVersions(b.Context(), formatKey(0))))
		})
		for _, isDryRun := range []bool{true, false} {
			measureOnce(b, fmt.Sprint(name, "revert-dry-", isDryRun), size.keyCount, func(b *testing.B) {
				result, err := f.client.Revert(b.Context(), "", time.UnixMilli(asOfMs), client.RevertOptions{IsDryRun: isDryRun})
				require.NoError(b, err)
				require.EqualValues(b, size.keyCount, result.RestoredCount)
			})
		}
	}
}

func countItems[Item any](b *testing.B, items iter.Seq2[Item, error]) (itemCount int) {
	for _, err := range items {
		require.NoError(b, err)
		itemCount++
	}
	return itemCount
}
