package transport

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newHostTransport(t *testing.T, endpointCount int) *Transport {
	var config Config
	for index := range endpointCount {
		config.Endpoints = append(config.Endpoints, fmt.Sprint("http://127.0.0.1:", 1000+index))
	}
	host, err := NewForHost(config, HostOptions{MaxGatewayCount: 4})
	require.NoError(t, err)
	return host
}

const choiceCount = 12_000

func (t *Transport) countChoices(now time.Duration) map[*endpoint]int {
	counts := map[*endpoint]int{}
	for range choiceCount {
		counts[t.chooseEndpoint(nil, processStart.Add(now))]++
	}
	return counts
}

// recordMedians gives the endpoints the latencies in their order, and returns the time after the samples.
func (t *Transport) recordMedians(now time.Duration, latenciesMs ...int) time.Duration {
	for range sampleCount {
		now += sampleInterval
		for index, sample := range latenciesMs {
			t.recordLatency(&t.endpoints[index], time.Duration(sample)*time.Millisecond, now)
		}
	}
	return now
}

func TestHostKeepsToFourGatewaysAndReplacesOneThatFails(t *testing.T) {
	host, now := newHostTransport(t, 10), time.Since(processStart)
	counts := host.countChoices(now)
	require.Equal(t, slices.Repeat([]int{choiceCount / 4}, 4), slices.Collect(maps.Values(counts)))
	for position := range 10 {
		tenant := host.Fork()
		tenant.preference.RecordHeader(fmt.Sprint(position*6554, "/1"))
		chosen := tenant.chooseEndpoint(nil, time.Now())
		require.Contains(t, counts, chosen)
		require.Equal(t, counts[&host.endpoints[position]] > 0, chosen == &host.endpoints[position], "affinity holds among the four")
	}
	failed := host.byHostRank[0]
	failed.recordAttempt(true)
	replaced := host.countChoices(now)
	require.Len(t, replaced, 4)
	require.NotContains(t, replaced, failed)
	failed.recordAttempt(false)
	require.Equal(t, counts, host.countChoices(now))
}

func TestSlowGatewayGetsOnlyProbesUntilItRecovers(t *testing.T) {
	host := newHostTransport(t, 4)
	now := host.recordMedians(time.Since(processStart), 25, 30, 50, 103)
	counts := host.countChoices(now)
	require.InDelta(t, choiceCount/3/probeDivisor, counts[&host.endpoints[3]], 55)
	require.Greater(t, counts[&host.endpoints[2]], choiceCount/4)
	require.Equal(t, choiceCount/4, host.countChoices(now + verdictLifetime)[&host.endpoints[3]], "a verdict lapses")
	now = host.recordMedians(now, 100, 120, 110, 103)
	require.Equal(t, choiceCount/4, host.countChoices(now)[&host.endpoints[3]], "all gateways are equally slow")
}

func TestSilentGatewayGetsNoRequestUnlessItIsTheLast(t *testing.T) {
	host, now := newHostTransport(t, 2), time.Since(processStart)
	silent := &host.endpoints[0]
	silent.latency.recordStart(now)
	silent.latency.recordStart(now + silenceTime)
	require.Contains(t, host.countChoices(now+silenceTime), silent)
	require.NotContains(t, host.countChoices(now+2*silenceTime), silent)
	host.endpoints[1].recordAttempt(true)
	require.Equal(t, choiceCount, host.countChoices(now + 2*silenceTime)[silent])
	host.endpoints[1].recordAttempt(false)
	silent.latency.recordAnswer()
	require.Len(t, host.countChoices(now+2*silenceTime), 2)
}
