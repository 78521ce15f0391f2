package edge_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/test/testcluster"
)

// simulatedHost sends requests to the first gateway on one stream. It repeats none, so no refusal is hidden.
type simulatedHost struct {
	*stream.Transport
	baseURL string
}

type reply struct{ etag, body string }

// newSimulatedHosts returns hosts that send up to directLimit concurrent requests over plain HTTP instead.
func (h *host) newSimulatedHosts(t testing.TB, count, directLimit int) (hosts []simulatedHost) {
	for range count {
		hosts = append(hosts, simulatedHost{stream.NewTransport(&http.Transport{}, directLimit), h.Admin.Endpoints[0]})
		t.Cleanup(hosts[len(hosts)-1].Close)
	}
	return hosts
}

// sendRequest takes an etag for If-None-Match, and fails unless the reply has expectedStatus.
func (s simulatedHost) sendRequest(ctx context.Context, expectedStatus int, token, method, target, etag, body string) (reply, error) {
	exchange := &stream.Exchange{BaseURL: s.baseURL, Method: method, Target: target, Tenant: token, Body: []byte(body)}
	if exchange.Header.Add("Authorization", "Bearer "+token); etag != "" {
		exchange.Header.Add("If-None-Match", etag)
	}
	response, err := s.Send(ctx, exchange)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != expectedStatus {
		err = fmt.Errorf("%s %s: status %d, expected %d: %s", method, target, response.StatusCode, expectedStatus, content)
	}
	return reply{response.Header.Get("ETag"), string(content)}, err
}

func (s simulatedHost) getChanges(ctx context.Context, token, query string) (page client.ChangePage, _ error) {
	received, err := s.sendRequest(ctx, http.StatusOK, token, http.MethodGet, "/v1/changes?"+query, "", "")
	if err == nil {
		err = json.Unmarshal([]byte(received.body), &page)
	}
	return page, err
}

func (h *host) fetchDiagnostics(t testing.TB, target string) string {
	received, err := simulatedHost{stream.NewTransport(h.Admin.HTTPClient.Transport, 1), h.Admin.Endpoints[0]}.sendRequest(
		t.Context(), http.StatusOK, h.Admin.Token, http.MethodGet, target, "", "")
	require.NoError(t, err)
	return received.body
}

func (h *host) readGatewayMetric(t testing.TB, name string) float64 {
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindStringSubmatch(h.fetchDiagnostics(t, "/metrics"))
	require.NotNil(t, match, "metric %s", name)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return value
}

// waitForWaitingCount returns false if ctx ends first.
func (h *host) waitForWaitingCount(ctx context.Context, t testing.TB, expected int) bool {
	for deadline := time.Now().Add(waitTimeout); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		actual := int(h.readGatewayMetric(t, "certkv_gateway_waiting_requests"))
		if actual == expected {
			return true
		}
		require.True(t, time.Now().Before(deadline), "%d requests wait, expected %d", actual, expected)
	}
	return false
}

// startWaits returns once count calls of wait are waiting in the gateway. It starts them in batches, which overload nothing.
func (h *host) startWaits(ctx context.Context, t testing.TB, count int, wait func(ctx context.Context, index int) error) *errgroup.Group {
	const batchSize = 1000
	waits, ctx := errgroup.WithContext(ctx)
	for index := range count {
		waits.Go(func() error { return wait(ctx, index) })
		if startedCount := index + 1; (startedCount%batchSize == 0 || startedCount == count) && !h.waitForWaitingCount(ctx, t, startedCount) {
			t.Fatal(waits.Wait())
		}
	}
	return waits
}

func TestWaitsOfManyHosts(t *testing.T) {
	testcluster.AcquireSlot(t)
	h := startHost(t, 1)
	streamed := h.newSimulatedHosts(t, 8, 0)

	t.Run("one put answers more waits than the backlog holds", func(t *testing.T) {
		waits := h.startWaits(t.Context(), t, 24_000, func(ctx context.Context, index int) error {
			received, err := streamed[index%len(streamed)].sendRequest(ctx, http.StatusOK, h.Token, http.MethodGet, "/v1/keys/flag?wait=300", "", "")
			if err == nil && received.body != "on" {
				err = fmt.Errorf("value is %q, expected %q", received.body, "on")
			}
			return err
		})
		_, err := connect(t, h.Token, h.Admin.Endpoints...).Put(t.Context(), "flag", []byte("on"), nil)
		require.NoError(t, err)
		require.NoError(t, waits.Wait())
	})

	// The waits outlast ctx, so only the stop can end them with an answer.
	t.Run("a graceful stop gives each wait its normal answer", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		entry, err := connect(t, h.Token, h.Admin.Endpoints...).Put(ctx, "present", nil, nil)
		require.NoError(t, err)
		start, err := streamed[0].getChanges(ctx, h.Token, "")
		require.NoError(t, err)
		const kindCount = 3
		senders := []simulatedHost{streamed[0], h.newSimulatedHosts(t, 1, kindCount)[0]}
		waits := h.startWaits(ctx, t, kindCount*len(senders), func(ctx context.Context, index int) (err error) {
			switch sender := senders[index/kindCount]; index % kindCount {
			case 0:
				_, err = sender.sendRequest(ctx, http.StatusNotFound, h.Token, http.MethodGet, "/v1/keys/absent?wait=300", "", "")
			case 1:
				_, err = sender.sendRequest(ctx, http.StatusNotModified, h.Token, http.MethodGet, "/v1/keys/present?wait=300", formatETag(entry.Version), "")
			default:
				var page client.ChangePage
				if page, err = sender.getChanges(ctx, h.Token, "wait=300&cursor="+start.Cursor); err == nil && (len(page.Changes) > 0 || page.Cursor == "") {
					err = fmt.Errorf("page is %+v, expected only a cursor", page)
				}
			}
			return err
		})
		h.StopNodes("gateway-0")
		require.NoError(t, waits.Wait())
	})
}

func formatETag(version uint64) string { return fmt.Sprintf(`"%d"`, version) }
