package root

import (
	"cmp"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
)

// No attempt of an admin change applies once the result of an earlier one may have been forgotten. All attempts are
// received within a gateway's 9 s, each applies within CommandTimeoutMs, and the group's clock never runs fast.
const (
	CommandTimeoutMs  = 30_000
	resultRetentionMs = 60_000
	// A range move restarts only while its result is stored.
	moveRetentionMs = 24 * 3_600_000
)

// RequestResults has the results of recent admin changes. It is safe for concurrent use.
type RequestResults struct {
	mutex sync.Mutex
	byID  map[uint64]*RequestResult
	// queue is sorted by compareResults.
	queue []*RequestResult
}

func newRequestResults() *RequestResults { return &RequestResults{byID: map[uint64]*RequestResult{}} }

func compareResults(a, b *RequestResult) int {
	return cmp.Or(cmp.Compare(a.KeepUntilMs, b.KeepUntilMs), cmp.Compare(a.RequestId, b.RequestId))
}

// FindByID returns an immutable result, or nil.
func (r *RequestResults) FindByID(requestID uint64) *RequestResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byID[requestID]
}

// IsSuperseded reports whether a later request has moved a part of the result's span to another group, or may do so.
func (r *RequestResults) IsSuperseded(result *RequestResult) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(r.queue, result, compareResults)
	return slices.ContainsFunc(r.queue[index:], func(later *RequestResult) bool {
		return later.Move != nil && later.Move.GroupId != result.Move.GroupId && keyspan.Overlaps(later.Move.Span, result.Move.Span)
	})
}

func (r *RequestResults) insertResult(result *RequestResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(r.queue, result, compareResults)
	r.byID[result.RequestId], r.queue = result, slices.Insert(r.queue, index, result)
}

func (r *RequestResults) restoreResults(results []*RequestResult) {
	slices.SortFunc(results, compareResults)
	for _, result := range results {
		r.insertResult(result)
	}
}

func (r *RequestResults) removeExpired(clockMs int64) (requestIDs []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; len(r.queue) > 0 && r.queue[0].KeepUntilMs < clockMs; r.queue = r.queue[1:] {
		requestIDs = append(requestIDs, r.queue[0].RequestId)
		delete(r.byID, r.queue[0].RequestId)
	}
	return requestIDs
}

// applyWithDeadline is applyOnce for a command with deadline_ms.
func (t *transaction) applyWithDeadline(command *Command) error {
	if t.Results.FindByID(command.RequestId) != nil {
		return nil
	}
	// Results expire at the end of an entry, so the time for which the group was idle before this one does not count.
	if clockMs := t.previous.Header.ClockMs; clockMs > command.DeadlineMs {
		return rpc.Errorf(rpc.CodeUnavailable, "the command has expired: deadline_ms=%d, clock_ms=%d", command.DeadlineMs, clockMs)
	}
	if err := t.applyChecked(command); err != nil {
		return err
	}
	result := &RequestResult{
		RequestId: command.RequestId, KeepUntilMs: t.Header.ClockMs + resultRetentionMs, Move: command.GetRecordMove(),
		TenantId: cmp.Or(command.GetUpdateTenant().GetTenantId(), command.GetSetTenantState().GetTenantId(),
			command.GetAddToken().GetTenantId(), command.GetRevokeToken().GetTenantId()),
	}
	if result.Move != nil {
		result.KeepUntilMs = t.Header.ClockMs + moveRetentionMs
	}
	if command.GetAddGroup() != nil {
		result.AddedGroupId = t.GetNewestGroupID()
	}
	t.Results.insertResult(result)
	t.addedResults = append(t.addedResults, result)
	return nil
}
