package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Below feature level 3, wire.Commit stands for Execute, GetGroupTime and ReportClock. This file selects the method.

func (t *leaderTracker) hasTypedCommands() bool {
	return t.router.Maps.Get().HasFeatureLevel(release.FeatureLevel3)
}

// startExecute takes the items whose commands request has.
func (t *leaderTracker) startExecute(request *wire.ExecuteRequest, items []*Commit, deadline time.Time, done func(*wire.CommitResponse, error)) {
	leader := t.router.GetLeader(request.GroupId)
	if t.hasTypedCommands() {
		startLeaderCall(t, request.GroupId, leader, wire.Execute, request, deadline, done)
		return
	}
	legacy := &wire.CommitRequest{GroupId: request.GroupId, OfferedValues: request.OfferedValues, Witnessed: request.Witnessed}
	for _, item := range items {
		if item.hasCommand() {
			legacy.Writes = append(legacy.Writes, item.ConvertToWrite(item.Receipts))
		}
	}
	startLeaderCall(t, request.GroupId, leader, wire.Commit, legacy, deadline, done)
}

// convertLegacyResult is needed after either method, because the leader's map selects the form of the log entry.
func convertLegacyResult(command *wire.Command, result *wire.WriteResult) {
	if command.ResultQuery != nil && result.Status == wire.WriteStatus_WRITE_STATUS_STALE_EPOCH {
		result.Status = wire.WriteStatus_WRITE_STATUS_NO_RESULT
	}
}

func (t *leaderTracker) startTimeQuery(request *wire.GetGroupTimeRequest, deadline time.Time, done func(*wire.CommitResponse, error)) {
	leader := t.router.GetLeader(request.GroupId)
	if t.hasTypedCommands() {
		startLeaderCall(t, request.GroupId, leader, wire.GetGroupTime, request, deadline, done)
		return
	}
	legacy := &wire.CommitRequest{GroupId: request.GroupId, Witnessed: request.Witnessed}
	startLeaderCall(t, request.GroupId, leader, wire.Commit, legacy, deadline, done)
}

// startProbe makes a call that succeeds only if target leads the group.
func (t *leaderTracker) startProbe(groupID uint32, target rpc.Target, done func(*wire.CommitResponse, error)) {
	if t.hasTypedCommands() {
		wire.GetGroupTime.Start(t.router.Client, target, &wire.GetGroupTimeRequest{GroupId: groupID}, nil, leaderProbeTimeout, done)
		return
	}
	wire.Commit.Start(t.router.Client, target, &wire.CommitRequest{GroupId: groupID}, nil, leaderProbeTimeout, done)
}

// sendClockSample takes any group that has a replica on target.
func (t *leaderTracker) sendClockSample(groupID uint32, target rpc.Target, sample *wire.GatewayClock, timeout time.Duration) {
	if t.hasTypedCommands() {
		wire.ReportClock.Start(t.router.Client, target, sample, nil, timeout, func(*wire.Empty, error) {})
		return
	}
	legacy := &wire.CommitRequest{GroupId: groupID, GatewayClock: sample}
	wire.Commit.Start(t.router.Client, target, legacy, nil, timeout, func(*wire.CommitResponse, error) {})
}
