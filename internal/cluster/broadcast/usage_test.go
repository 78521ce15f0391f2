package broadcast

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestReportsAreCompleteOnlyIfTheyPartitionTheTenant(t *testing.T) {
	// Each pair of letters is a span.
	makeReport := func(bounds string) spanUsage {
		report := spanUsage{keyCount: 1, valueBytes: 10, attributeBytes: 3}
		for ; bounds != ""; bounds = bounds[2:] {
			report.spans = append(report.spans, &wire.Span{Start: []byte(bounds[:1]), End: []byte(bounds[1:2])})
		}
		return report
	}
	for name, test := range map[string]struct {
		groups   []string
		expected Usage
	}{
		"one group":      {[]string{"az"}, Usage{KeyCount: 1, ValueBytes: 10, ChargedBytes: 13, IsComplete: true}},
		"interleaved":    {[]string{"cm", "acmz"}, Usage{KeyCount: 2, ValueBytes: 20, ChargedBytes: 26, IsComplete: true}},
		"no group":       {nil, Usage{}},
		"gap at start":   {[]string{"bz"}, Usage{KeyCount: 1, ValueBytes: 10, ChargedBytes: 13}},
		"gap in between": {[]string{"ac", "mz"}, Usage{KeyCount: 2, ValueBytes: 20, ChargedBytes: 26}},
		"gap at end":     {[]string{"am"}, Usage{KeyCount: 1, ValueBytes: 10, ChargedBytes: 13}},
		"overlap":        {[]string{"am", "cz"}, Usage{}},
	} {
		var reports []spanUsage
		for _, bounds := range test.groups {
			reports = append(reports, makeReport(bounds))
		}
		require.Equal(t, test.expected, sumReports(makeReport("az").spans[0], reports), name)
	}
	lastTenant := keyspan.ForTenant(1<<64 - 1)
	require.True(t, sumReports(lastTenant, []spanUsage{{spans: keyspan.Set{lastTenant}}}).IsComplete)
}

func TestHistoryGetsWhatTheKeysLeaveOfTheQuota(t *testing.T) {
	usage := Usage{ChargedBytes: 600, HistoryBytes: 800, IsComplete: true}
	for quotaBytes, expected := range map[uint64]float64{0: 0, 500: 1, 1000: 0.5, 1400: 0} {
		require.InDelta(t, expected, usage.ComputeExcessShare(quotaBytes), 1e-9, "quota_bytes=%d", quotaBytes)
	}
	usage.IsHistoryBeingRead = true
	require.Zero(t, usage.ComputeExcessShare(600), "a revert must not prune what it has yet to read")
	require.Positive(t, usage.ComputeExcessShare(400))
}
