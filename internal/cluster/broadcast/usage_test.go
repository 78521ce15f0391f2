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
		"one group":      {[]string{"az"}, Usage{1, 10, 13, true}},
		"interleaved":    {[]string{"cm", "acmz"}, Usage{2, 20, 26, true}},
		"no group":       {nil, Usage{}},
		"gap at start":   {[]string{"bz"}, Usage{1, 10, 13, false}},
		"gap in between": {[]string{"ac", "mz"}, Usage{2, 20, 26, false}},
		"gap at end":     {[]string{"am"}, Usage{1, 10, 13, false}},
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
