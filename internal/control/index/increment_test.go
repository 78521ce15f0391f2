package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

const (
	valueChanged  = wire.WriteStatus_WRITE_STATUS_VALUE_CHANGED
	queryRequired = wire.WriteStatus_WRITE_STATUS_QUERY_REQUIRED
	noResult      = wire.WriteStatus_WRITE_STATUS_NO_RESULT
)

func newLevel3Harness(t *testing.T) *harness {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	return h
}

// newRequests returns the identities and deadlines of count requests on the key "counter".
func (h *harness) newRequests(count int) (requests []*wire.Write) {
	for range count {
		requests = append(requests, h.newDelete("counter"))
	}
	return requests
}

// newIncrement adds 1 to previous for each request. The value 0 stands for an absent key.
func (h *harness) newIncrement(previous int64, requests ...*wire.Write) *wire.Submission {
	put := h.newPut("counter", fmt.Sprint(previous+int64(len(requests))))
	put.Condition, put.TtlMs = &wire.Condition{MustExist: previous != 0, MustNotExist: previous == 0}, requests[0].TtlMs
	var command wire.CommandBuffer
	command.SetWrite(put)
	hash := body.Sum(fmt.Append(nil, previous))
	command.Identity, command.Increment = nil, &wire.Increment{PreviousHash: hash[:]}
	command.Deadline.GroupId = requests[0].DeadlineGroupId
	for index, request := range requests {
		command.Increment.Requests = append(command.Increment.Requests, &wire.IncrementRequest{
			Identity: &wire.CommandIdentity{RequestId: request.RequestId}, Deadline: &wire.CommandDeadline{ElapsedMs: request.DeadlineMs},
			Value: previous + int64(index) + 1,
		})
	}
	submission := &wire.Submission{Receipts: put.Receipts}
	submission.Seal(&command.Command)
	return submission
}

func (h *harness) startSubmissions(groupID uint32, submissions ...*wire.Submission) *future[wire.CommitResponse] {
	return startCall(h, h.service.Execute, &wire.ExecuteRequest{GroupId: groupID, Submissions: submissions})
}

func (h *harness) requireExecution(expected wire.WriteStatus, groupID uint32, submission *wire.Submission) *wire.WriteResult {
	result := h.startSubmissions(groupID, submission).waitForResponse().Results[0]
	require.Equal(h.t, expected.String(), result.Status.String())
	return result
}

func (h *harness) requireValue(groupID uint32, name, expected string) *wire.Head {
	head, hash := h.getHead(groupID, name), body.Sum([]byte(expected))
	require.Equal(h.t, hash[:], head.GetHash(), "key %s", name)
	return head
}

func TestEachCombinedIncrementKeepsItsValueAndVersionThroughAMove(t *testing.T) {
	h := newLevel3Harness(t)
	requests := h.newRequests(6)
	h.requireExecution(state.Incremented, firstGroup, h.newIncrement(0, requests[:3]...))
	move := h.beginMove(1, firstGroup, secondGroup, "a", "z")
	require.True(t, move.copyChunk().IsCaughtUp)
	last := h.requireExecution(state.Incremented, firstGroup, h.newIncrement(3, requests[3:]...))
	move.finish()
	h.restart(secondGroup)
	require.Equal(t, last.Version, h.requireValue(secondGroup, "counter", "6").Version)
	for index, request := range requests {
		expected := &wire.WriteResult{Status: state.Incremented, Version: uint64(index + 1), Value: int64(index + 1)}
		require.Equal(t, expected, h.queryResult(secondGroup, request))
	}
	checkDerivedState(t, h.replicas[secondGroup])
}

func TestRefusedIncrementsStoreNothing(t *testing.T) {
	h := newLevel3Harness(t)
	applied, fresh, late, foreign := h.newRequests(1)[0], h.newRequests(1)[0], h.newRequests(1)[0], h.newRequests(1)[0]
	late.DeadlineMs, foreign.DeadlineGroupId = 1, secondGroup
	h.advanceClock(time.Second)
	h.requireExecution(valueChanged, firstGroup, h.newIncrement(1, fresh))
	h.requireExecution(state.Incremented, firstGroup, h.newIncrement(0, applied))
	h.requireExecution(valueChanged, firstGroup, h.newIncrement(0, fresh))
	h.requireExecution(valueChanged, firstGroup, h.newIncrement(2, fresh))
	h.requireExecution(queryRequired, firstGroup, h.newIncrement(1, fresh, applied))
	h.requireExecution(queryRequired, firstGroup, h.newIncrement(1, fresh, late))
	h.requireExecution(queryRequired, firstGroup, h.newIncrement(1, foreign, fresh))
	h.requireExecution(notOwned, secondGroup, h.newIncrement(1, fresh))
	uncertified := h.newIncrement(1, fresh)
	uncertified.Receipts = uncertified.Receipts[:1]
	h.requireExecution(staleEpoch, firstGroup, uncertified)
	h.requireValue(firstGroup, "counter", "1")
	require.Equal(t, noResult, h.queryResult(firstGroup, fresh).Status)
	require.Equal(t, deadlineExceeded, h.queryResult(firstGroup, late).Status)
	h.requireExecution(state.Incremented, firstGroup, h.newIncrement(1, fresh))
}

func TestIncrementKeepsTheAttributesAndExpiryOfALiveKey(t *testing.T) {
	h := newLevel3Harness(t)
	put := h.newPut("counter", "9")
	put.ContentType, put.Metadata, put.TtlMs = "text/plain", []byte("[1]"), 5000
	h.requireStatus(committed, firstGroup, put)
	before, requests := h.getHead(firstGroup, "counter"), h.newRequests(3)
	requests[0].TtlMs, requests[2].TtlMs = 60_000, 60_000
	h.advanceClock(time.Second)
	h.requireExecution(state.Incremented, firstGroup, h.newIncrement(9, requests[0]))
	after := h.requireValue(firstGroup, "counter", "10")
	before.Version, before.Hash, before.Size = after.Version, after.Hash, 2
	require.Equal(t, before, after)
	checkDerivedState(t, h.replicas[firstGroup])

	h.advanceClock(5 * time.Second)
	h.requireExecution(valueChanged, firstGroup, h.newIncrement(10, requests[1]))
	h.requireExecution(state.Incremented, firstGroup, h.newIncrement(0, requests[2]))
	created := h.requireValue(firstGroup, "counter", "1")
	require.Empty(t, created.Metadata)
	require.Greater(t, created.ExpiresAtMs, before.ExpiresAtMs+60_000)
}

func TestIncrementWaitsForAnUndecidedExpiry(t *testing.T) {
	h := newLevel3Harness(t)
	put := h.newPut("counter", "1")
	put.TtlMs = 60_000
	h.requireStatus(committed, firstGroup, put)
	h.replicas[firstGroup].clockSpread = time.Hour
	h.requireExecution(wire.WriteStatus_WRITE_STATUS_TIME_UNCERTAIN, firstGroup, h.newIncrement(1, h.newRequests(1)...))
}

func TestLeaderBelowLevel3LogsNoIncrementOrAtomicWrite(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel2)
	for _, submission := range []*wire.Submission{h.newIncrement(0, h.newRequests(1)...), newAtomicWrite(h.newPut("a", "1"), h.newPut("b", "1"))} {
		require.Equal(t, rpc.CodeUnavailable, rpc.Classify(h.startSubmissions(firstGroup, submission).waitForError()).Code)
	}
	require.Zero(t, h.getKeyCount(firstGroup))
}

// turnLog has the turns in the order of their start.
type turnLog struct {
	h     *harness
	names []string
	last  *wire.TakeTurnResponse
}

func (l *turnLog) requestTurn(name string) {
	request := &wire.TakeTurnRequest{GroupId: firstGroup, Key: makeKey("counter"), DurationMs: 100, TimeoutMs: 9000}
	l.h.service.TakeTurn(request, func(response *wire.TakeTurnResponse, err error) {
		require.NoError(l.h.t, err)
		l.names, l.last = append(l.names, name), response
	})
}

// submitIncrement ends the last turn, and leaves its command unapplied.
func (l *turnLog) submitIncrement(previous int64) *future[wire.CommitResponse] {
	submission := l.h.newIncrement(previous, l.h.newRequests(1)...)
	submission.TurnId = l.last.TurnId
	return l.h.startSubmissions(firstGroup, submission)
}

func TestGatewaysAlternateAndStartFromTheUnappliedValue(t *testing.T) {
	turns := &turnLog{h: newLevel3Harness(t)}
	turns.requestTurn("fast")
	turns.requestTurn("slow")
	turns.requestTurn("fast")
	require.Nil(t, turns.last.ExpectedValue)
	turns.submitIncrement(0)
	require.EqualValues(t, 1, turns.last.GetExpectedValue())
	second := turns.submitIncrement(1)
	require.Equal(t, []string{"fast", "slow", "fast"}, turns.names)
	require.EqualValues(t, 2, second.waitForResponse().Results[0].Value)

	turns.requestTurn("after a silent holder")
	require.Len(t, turns.names, 3)
	turns.h.advanceClock(200 * time.Millisecond)
	require.Len(t, turns.names, 4)
	turns.h.advanceClock(200 * time.Millisecond)
	require.Empty(t, turns.h.service.getGroup(firstGroup).turns.queues)
}

func TestWrongValueDoesNotPassFromTurnToTurn(t *testing.T) {
	turns := &turnLog{h: newLevel3Harness(t)}
	for range 3 {
		turns.requestTurn("gateway")
	}
	require.Equal(t, valueChanged, turns.submitIncrement(5).waitForResponse().Results[0].Status)
	doomed := turns.submitIncrement(turns.last.GetExpectedValue())
	require.Len(t, turns.names, 2, "a read could miss the unapplied command")
	require.Equal(t, valueChanged, doomed.waitForResponse().Results[0].Status)
	require.Len(t, turns.names, 3)
	require.Nil(t, turns.last.ExpectedValue)
}
