package admin

import (
	"fmt"
	"strings"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// listRouteProblems describes a route repair that has not finished.
func (c *call) listRouteProblems() (problems []string) {
	record := &wire.MoveRecord{}
	if err := record.UnmarshalVT(c.state.Moves.State); err != nil {
		return []string{fmt.Sprintf("the record of the last range move is unreadable: %v", err)}
	}
	for _, span := range record.UnownedSpans {
		problems = append(problems, describeUnownedSpan(span, record.StrayHeads))
	}
	switch {
	case len(problems) > 0 || !record.IsRepairPending():
	case record.IsWithoutLoss:
		problems = append(problems, "the versions are being raised for a restore; this needs a leader in every group")
	default:
		problems = append(problems, "the routes are being rebuilt after a loss of log entries; this needs a leader in every group, "+
			"and every control node running this release, removed or declared lost")
	}
	return problems
}

func describeUnownedSpan(span *wire.Span, strayHeads []*wire.StrayHeads) string {
	var holders []string
	for _, group := range strayHeads {
		for _, stored := range keyspan.Set(group.Spans).Clip(span) {
			holders = append(holders, fmt.Sprintf("group %d from %x to %x", group.GroupId, stored.Start, stored.End))
		}
	}
	command := fmt.Sprintf("`certkv range move --accept-loss --start='%x' --end='%x' --group ID`", span.Start, span.End)
	if len(holders) > 0 {
		return fmt.Sprintf("no index group owns a range, but keys of it are stored in %s; give it to the group that served it last with %s",
			strings.Join(holders, ", "), command)
	}
	return "no index group owns a range, because its keys were in lost log entries; to continue with an empty range, run " + command
}
