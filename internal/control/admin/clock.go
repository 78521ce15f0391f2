package admin

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	confirmTimeTimeout = 3 * time.Second
	dayMs              = 24 * 3_600_000
)

func confirmTime(c *call) (int, any, error) {
	var request api.ConfirmTimeRequest
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	if request.Time.IsZero() {
		return 0, nil, root.Refuse(root.ReasonInvalid, "time is absent, expected the current time in RFC 3339 format")
	}
	buildRequest := func(groupID uint32) *wire.ConfirmTimeRequest {
		return &wire.ConfirmTimeRequest{GroupId: groupID, TimeMs: request.Time.UnixMilli()}
	}
	_, err := broadcast.Call(c.Context(), c.router, c.state.Map.ListIndexGroups(), wire.ConfirmTime, confirmTimeTimeout, buildRequest)
	if failure, ok := errors.AsType[*rpc.Error](err); ok && failure.Code == rpc.CodeInvalid {
		return 0, nil, root.Refuse(root.ReasonConflict, "%s", failure.Message)
	}
	return http.StatusNoContent, nil, err
}

func needsTimeConfirmation(stats []*wire.GetGroupStatsResponse) bool {
	return slices.ContainsFunc(stats, func(response *wire.GetGroupStatsResponse) bool { return response.GetClock().GetNeedsConfirmation() })
}

// listClockProblems names each wrong clock once, and all pending steps together. stats is in the order of groupIDs.
func (c *call) listClockProblems(groupIDs []uint32, stats []*wire.GetGroupStatsResponse) (problems []string) {
	offsetsMs := map[uint32]int64{}
	var pendingIDs, unconfirmedIDs []uint32
	var earliest, unconfirmed *wire.ClockReport
	for index, response := range stats {
		report := response.GetClock()
		for _, clock := range report.GetWrongClocks() {
			offsetsMs[clock.NodeId] = clock.OffsetMs
		}
		if report.GetNeedsConfirmation() {
			unconfirmedIDs, unconfirmed = append(unconfirmedIDs, groupIDs[index]), report
		} else if report.GetStepMs() != 0 {
			pendingIDs = append(pendingIDs, groupIDs[index])
			if earliest == nil || report.RemainingMs < earliest.RemainingMs {
				earliest = report
			}
		}
	}
	if unconfirmed != nil {
		problems = append(problems, fmt.Sprintf("the time of groups %v stepped by %d days, through downtime or a change of clocks: "+
			"keys that expire within the step get 503, and none is removed; correct the clocks, or if they are right, "+
			"run `certkv group confirm-time TIME` with the time of an independent source", unconfirmedIDs, unconfirmed.StepMs/dayMs))
	}
	if earliest != nil {
		problems = append(problems, fmt.Sprintf("the time of groups %v stepped by %s, through downtime or a change of clocks: "+
			"keys that expire within the step may get 503 until it is accepted in %s, unless the gateways' clocks contradict it; correct the clocks, or if they are right, "+
			"wait or run `certkv group confirm-time`", pendingIDs, roundStep(earliest.StepMs), roundToSeconds(earliest.RemainingMs)))
	}
	for _, nodeID := range slices.Sorted(maps.Keys(offsetsMs)) {
		problems = append(problems, fmt.Sprintf("the clock of node %s differs from its group's time by %s; check its time synchronization",
			c.state.Map.Nodes[nodeID].GetName(), roundToSeconds(offsetsMs[nodeID])))
	}
	return problems
}

// roundStep omits the seconds of a large step, because a change of leader adds the uncommitted elapsed time to it.
func roundStep(stepMs int64) time.Duration {
	step := roundToSeconds(stepMs)
	if step.Abs() < 10*time.Minute {
		return step
	}
	return step.Round(time.Minute)
}

func roundToSeconds(durationMs int64) time.Duration {
	return (time.Duration(durationMs) * time.Millisecond).Round(time.Second)
}
