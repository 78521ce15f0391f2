package api_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/localcluster"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

func TestMonitoringTokenOpensOnlyMetricsStatusAndUsage(t *testing.T) {
	created := decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", "/tokens", `{"read_only": true}`))
	const namespaces = "/client/v4/accounts/any/storage/kv/namespaces"
	name := createNamespace(t).Name
	for expected, requests := range map[int][]string{
		200: {"GET /metrics", "GET /metrics?node=storage-0", "GET /v1/admin/status", "GET /v1/admin/scrape-targets", "GET /v1/admin/usage?limit=1"},
		403: {
			"GET /debug/pprof/heap", "GET /v1/admin/tokens", "POST /v1/admin/tokens", "GET /v1/admin/missing", "GET /v1/admin/catalog",
			"GET /v1/admin/tenants", "GET /v1/admin/usage/../tokens", "GET /v1/admin/locate?key=k&tenant=" + name, "GET /v1/admin/status/../tokens",
			"GET /v1/keys/k", "PUT /v1/keys/k", "GET /v1/keys", "GET /v1/usage",
			"GET " + namespaces, "POST " + namespaces, "GET " + namespaces + "/" + name + "/values/k", "DELETE " + namespaces + "/" + name,
		},
	} {
		for _, request := range requests {
			method, target, _ := strings.Cut(request, " ")
			requireStatus(t, expected, newRequest(t, created.Token, method, target, ""))
		}
	}
	callAdmin(t, 409, "DELETE", "/tokens/initial", "")
	callAdmin(t, 204, "DELETE", "/tokens/"+created.ID, "")
}

func TestAdminTokenOnTenantDataIsLoggedAtABoundedRate(t *testing.T) {
	n := createNamespace(t)
	countRecords := func() int {
		content, err := os.ReadFile(description.SelectRole(credentials.RoleGateway)[0].LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(content), description.AdminToken)
		return strings.Count(string(content), fmt.Sprintf(`"token_id":"initial","tenant":%q`, n.Name))
	}
	n.call(t, 200, "PUT", "/values/k", "v")
	require.Zero(t, countRecords())
	n.Token = description.AdminToken
	for range 100 {
		n.call(t, 200, "GET", "/values/k", "")
	}
	require.Contains(t, []int{1, 2, 3}, countRecords()) // An interval may have ended meanwhile.
}

func fetchTenantUsage(t *testing.T, name string) admin.TenantUsage {
	t.Helper()
	var all []admin.TenantUsage
	for cursor := new(""); cursor != nil; {
		page := decodeJSON[admin.UsagePage](t, callAdmin(t, 200, "GET", "/usage?limit=1&cursor="+*cursor, ""))
		all, cursor = append(all, page.Tenants...), page.Cursor
	}
	matching := slices.DeleteFunc(all, func(usage admin.TenantUsage) bool { return usage.Name != name })
	require.Len(t, matching, 1)
	return matching[0]
}

func startGateway(t *testing.T) {
	t.Helper()
	require.NoError(t, cluster.StartNodes(t.Context(), "gateway-0"))
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, "", "GET", "/readyz", ""))
		return err == nil && received.status == http.StatusOK
	}, waitTimeout, pollInterval)
}

func TestUsageIsExactAcrossRestartsOfTheGateway(t *testing.T) {
	n := createNamespace(t)
	var expected admin.RequestCounts
	var roundCount uint64
	send := func(count *uint64, status int, request *http.Request, isChunked bool) {
		*count, expected.ReceivedBytes = *count+1, expected.ReceivedBytes+uint64(request.ContentLength)
		if isChunked {
			request.ContentLength, request.Body = -1, io.NopCloser(io.MultiReader(request.Body))
		}
		if received := requireStatus(t, status, request); status < http.StatusMultipleChoices {
			expected.SentBytes += uint64(len(received.body))
		}
	}
	sendRequests := func() {
		for _, size := range []int{10, 3_000_000} {
			key, value := strconv.Itoa(size), strings.Repeat("x", size)
			for _, isChunked := range []bool{false, true} {
				send(&expected.WriteCount, 200, newRequest(t, n.Token, "PUT", "/v1/keys/"+key, value), isChunked)
				send(&expected.WriteCount, 200, n.newRequest(t, "PUT", "/values/"+key, value), isChunked)
				send(&expected.WriteCount, 200, n.newRequest(t, "PUT", "/bulk", fmt.Sprintf(`[{"key": %q, "value": %q}]`, key, value)), isChunked)
			}
			send(&expected.ReadCount, 200, newRequest(t, n.Token, "GET", "/v1/keys/"+key, ""), false)
			send(&expected.ReadCount, 200, newRequest(t, n.Token, "HEAD", "/v1/keys/"+key, ""), false)
			send(&expected.ReadCount, 206, newRequest(t, n.Token, "GET", "/v1/keys/"+key, "", "Range", "bytes=2-"), false)
			send(&expected.ReadCount, 200, n.newRequest(t, "GET", "/values/"+key, ""), false)
			send(&expected.ReadCount, 200, n.newRequest(t, "POST", "/bulk/get", fmt.Sprintf(`{"keys": [%q]}`, key)), false)
		}
		send(&expected.ReadCount, 404, newRequest(t, n.Token, "GET", "/v1/keys/absent", ""), false)
		send(&expected.WriteCount, 204, newRequest(t, n.Token, "DELETE", "/v1/keys/absent", ""), false)
		send(&expected.ListCount, 200, newRequest(t, n.Token, "GET", "/v1/keys", ""), false)
		send(&expected.ListCount, 200, n.newRequest(t, "GET", "/keys", ""), false)
		requireStatus(t, 409, newRequest(t, n.Token, "PUT", "/v1/keys/uncounted", "v", "X-Write-Deadline", "none"))

		send(&expected.WriteCount, 200, n.newRequest(t, "PUT", "/bulk", `[{"key": "a", "value": ""}, {"key": "b", "value": ""}]`), false)
		send(&expected.ReadCount, 200, n.newRequest(t, "POST", "/bulk/get", `{"keys": ["a", "b", "c", "d", "e"]}`), false)
		send(&expected.WriteCount, 200, n.newRequest(t, "POST", "/bulk/delete", `["a", "b", "c"]`), false)
		roundCount++
		expected.ReadKeyCount, expected.WrittenKeyCount = expected.ReadCount+4*roundCount, expected.WriteCount+(1+2)*roundCount
	}
	sendRequests()
	require.NoError(t, cluster.StopNodes(t.Context(), "gateway-0"))
	startGateway(t)
	require.Equal(t, expected, fetchTenantUsage(t, n.Name).Requests)

	sendRequests()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Equal(collect, expected, fetchTenantUsage(t, n.Name).Requests)
	}, waitTimeout, pollInterval)
	own := decodeJSON[client.Usage](t, requireStatus(t, 200, newRequest(t, n.Token, "GET", "/v1/usage?requests=true", "")))
	require.Equal(t, &expected, own.Requests)
	require.Equal(t, &admin.Usage{KeyCount: 2, ValueBytes: 3_000_010}, fetchTenantUsage(t, n.Name).Storage)
	status := decodeJSON[admin.Status](t, callAdmin(t, 200, "GET", "/status", ""))
	require.NotEmpty(t, status.BusiestTenants)
}

func TestStatusShowsRefusalsAndHidesHotKeysFromMonitoringTokens(t *testing.T) {
	const requestCount = 1000 // more than any other test sends for one key
	n := createNamespace(t)
	for range requestCount {
		requireStatus(t, 400, newRequest(t, n.Token, "PUT", "/v1/keys/secret-name", "v", "X-Write-Deadline", "invalid"))
	}
	requireStatus(t, 409, newRequest(t, n.Token, "PUT", "/v1/keys/absent", "v", "X-Write-Deadline", "none"))
	requireStatus(t, 404, newRequest(t, n.Token, "GET", "/v1/keys/absent", ""))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status := decodeJSON[admin.Status](t, callAdmin(t, 200, "GET", "/status", ""))
		assert.Contains(collect, status.RefusedTenants, admin.RefusedTenant{Name: n.Name, RefusalCounts: map[uint32]uint64{400: requestCount}})
		assert.True(collect, slices.ContainsFunc(status.HotKeys, func(key admin.HotKey) bool { return key.Tenant == n.Name && key.Key == "secret-name" }))
	}, waitTimeout, pollInterval)

	monitoring := decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", "/tokens", `{"read_only": true}`))
	received := requireStatus(t, 200, newRequest(t, monitoring.Token, "GET", "/v1/admin/status", ""))
	require.NotContains(t, string(received.body), "secret-name")
	require.True(t, slices.ContainsFunc(decodeJSON[admin.Status](t, received).HotKeys, func(key admin.HotKey) bool { return key.Tenant == n.Name }))
}

func TestLatencyMetricExcludesTheUploadOfASlowClient(t *testing.T) {
	pattern := regexp.MustCompile(`certkv_gateway_request_seconds_sum\{kind="write"\} (\S+)`)
	readSum := func() float64 {
		sum, err := strconv.ParseFloat(string(pattern.FindSubmatch(requireStatus(t, 200, newRequest(t, description.AdminToken, "GET", "/metrics", "")).body)[1]), 64)
		require.NoError(t, err)
		return sum
	}
	const pause = 400 * time.Millisecond
	n, transport := createNamespace(t), &http.Transport{ExpectContinueTimeout: waitTimeout}
	defer transport.CloseIdleConnections()
	for _, size := range []int{10, 3_000_000} {
		request := newRequest(t, n.Token, "PUT", "/v1/keys/slow", strings.Repeat("x", size), "Expect", "100-continue")
		source, sink := io.Pipe()
		request.Body = source
		go func() {
			_, _ = sink.Write(make([]byte, size-1)) // It returns once the gateway has asked for the body.
			time.Sleep(pause)
			_, _ = sink.Write([]byte{0})
			sink.Close()
		}()
		before, start := readSum(), time.Now()
		received, err := transport.RoundTrip(request)
		require.NoError(t, err)
		elapsed := time.Since(start)
		require.NoError(t, received.Body.Close())
		require.Equal(t, http.StatusOK, received.StatusCode)
		require.Less(t, readSum()-before, (elapsed - pause/2).Seconds())
	}
}

func TestNodesIgnoreSIGHUP(t *testing.T) {
	current, err := localcluster.LoadDescription(cluster.Directory)
	require.NoError(t, err)
	for _, role := range []credentials.Role{credentials.RoleControl, credentials.RoleStorage, credentials.RoleGateway} {
		node := current.SelectRole(role)[0]
		require.Positive(t, node.PID)
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
		requireStatus(t, 200, newRequest(t, description.AdminToken, "GET", "/debug/pprof/profile?seconds=1&node="+node.Name, ""))
	}
}

func TestGatewayReloadsItsCertificate(t *testing.T) {
	require.NoError(t, cluster.StopNodes(t.Context(), "gateway-0"))
	defer startGateway(t)
	t.Run("HTTPS", func(t *testing.T) {
		path, expiresAt := filepath.Join(t.TempDir(), "tls.pem"), time.Now().Add(48*time.Hour)
		gateway := httpsEndpoint{t, findFreeAddress(t), writeCertificate(t, path, time.Now().Add(time.Hour)), filepath.Dir(path)}
		startProcess(t, cluster.Executable, "gateway", "--listen", gateway.address, "--tls-certificate", path, "--tls-key", path,
			"--credentials", description.SelectRole(credentials.RoleGateway)[0].CredentialsFile)
		gateway.waitUntilReady()
		fetchText := func(target string) string {
			return string(gateway.call(200, description.AdminToken, "GET", target, "").body)
		}
		waitForProblem := func(isExpected bool) {
			require.Eventually(t, func() bool {
				return strings.Contains(fetchText("/v1/admin/status"), "previous certificate stays") == isExpected
			}, waitTimeout, pollInterval)
		}

		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		waitForProblem(true)
		gateway.client.CloseIdleConnections()
		fetchText("/healthz")

		gateway.client = writeCertificate(t, path, expiresAt)
		gateway.waitUntilReady()
		waitForProblem(false)
		require.Contains(t, fetchText("/metrics"), fmt.Sprintf(`certkv_certificate_expiry_timestamp_seconds{certificate="https"} %g`, float64(expiresAt.Unix())))
	})
}
