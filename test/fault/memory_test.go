package fault

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

func readPeakMemory(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kibibytes << 10
}

// Without a bound, each phase would hold 12.2 GiB in the gateway.
func TestConcurrentLargeRequestsUseBoundedMemory(t *testing.T) {
	testcluster.RequireFullSuite(t)
	testcluster.RunIsolated(t, func() {
		// The gateway's limit is twice the default cache and budget, for the garbage collector.
		const requestCount, maxGatewayBytes, maxStorageBytes = 500, 3 << 30, 1 << 30
		cluster := testcluster.Start(t, func(options *testcluster.Options) { options.GatewayCount = 1 })
		value := history.MakeValue(*seed, 0, history.MaxValueSize)
		expectedHash := history.SumValue(value)
		client := history.NewHTTPClient()
		client.Timeout = 3 * time.Minute
		sendRequest := func(method, key string, body []byte) int {
			request, _ := http.NewRequest(method, cluster.Admin.Endpoints[0]+"/v1/keys/"+key, bytes.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+cluster.Token)
			response, err := client.Do(request)
			if err != nil {
				t.Errorf("%s %s got no response: %v", method, key, err)
				return 0
			}
			defer response.Body.Close()
			hasher := blake3.New(len(expectedHash), nil)
			_, err = io.CopyBuffer(hasher, response.Body, make([]byte, 256<<10))
			if assert.NoError(t, err) && method == http.MethodGet && response.StatusCode == http.StatusOK {
				assert.Equal(t, expectedHash[:], hasher.Sum(nil))
			}
			return response.StatusCode
		}
		require.Equal(t, http.StatusOK, sendRequest(http.MethodPut, "large", value))
		for _, method := range []string{http.MethodPut, http.MethodGet} {
			statuses := make([]int, requestCount)
			var requests sync.WaitGroup
			for i := range statuses {
				requests.Go(func() { statuses[i] = sendRequest(method, "large", map[string][]byte{http.MethodPut: value}[method]) })
			}
			requests.Wait()
			counts := map[int]int{}
			for _, status := range statuses {
				counts[status]++
			}
			t.Logf("%s statuses: %v", method, counts)
			require.Positive(t, counts[http.StatusOK])
			require.Equal(t, requestCount, counts[http.StatusOK]+counts[http.StatusServiceUnavailable]+counts[http.StatusTooManyRequests])
		}
		require.Equal(t, http.StatusOK, sendRequest(http.MethodPut, "afterwards", value), "the requests did not return their memory")
		for _, name := range cluster.ListNodes(testcluster.Gateway, testcluster.Storage) {
			node, limit := cluster.GetNode(name), maxStorageBytes
			if node.Role == testcluster.Gateway {
				limit = maxGatewayBytes
			}
			peakBytes := readPeakMemory(t, node.PID)
			t.Logf("peak memory of %s: %d MiB", name, peakBytes>>20)
			assert.Less(t, peakBytes, limit, name)
		}
	})
}
