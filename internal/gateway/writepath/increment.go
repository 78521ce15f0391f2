package writepath

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/writeid"
)

const (
	maxCounterSize = len("-9223372036854775808")
	// A turn's duration doubles with each conflict, so that a distant gateway gets one that is long enough.
	minTurnDuration      = 200 * time.Millisecond
	maxTurnDoublingCount = 4
	// A command does not wait for the next write round if it has this many increments, or delays this many turns.
	minUrgentCount       = 8
	minUrgentWaiterCount = 2
)

var (
	errValueChanged  = errors.New("other writes kept changing the key between the increment's read and its commit")
	errNotAnInteger  = apierror.Errorf(apierror.KindConflict, "value_not_integer", "the key's value is not a decimal 64-bit integer")
	errValueOverflow = apierror.Errorf(apierror.KindConflict, "value_overflow", "the sum of the key's value and increment is not a 64-bit integer")
)

// pendingIncrement is the part of a pendingWrite that only an increment has. The pendingWrite's own command is a query
// for its result, or its rejection. It takes effect only as a part of a combined command.
type pendingIncrement struct {
	delta, ttlMs int64
	// needsOwnCommand makes the next attempt send the pendingWrite's command.
	needsOwnCommand bool
	// conflictCount counts the combined commands that were refused for their value or for one of their increments.
	conflictCount int
}

// Increment adds delta to the key's value. The result has the sum and its version. ttlSeconds applies only to a new key.
func (w *Writer) Increment(key []byte, delta, ttlSeconds int64, options Options) (*wire.WriteResult, error) {
	if err := cmp.Or(w.checkWrite(inflight.ActionRead|inflight.ActionWrite, key, &Attributes{TTLSeconds: ttlSeconds}), w.request.AuthorizeValueSize(maxCounterSize)); err != nil {
		return nil, err
	}
	pending := newPendingWrite()
	pending.increment = &pendingIncrement{delta: delta, ttlMs: ttlSeconds * 1000}
	if err := cmp.Or(w.identifyWrite(pending, key, options), w.checkFeatureLevel("increments")); err != nil {
		return nil, err
	}
	pending.refuse(w.chargeQuota(len(key) + maxCounterSize))
	return w.commitWrite(pending)
}

// checkFeatureLevel follows identifyWrite, which waits for the map.
func (w *Writer) checkFeatureLevel(feature string) error {
	if clusterMap := w.service.Maps.Get(); !clusterMap.HasFeatureLevel(release.FeatureLevel3) {
		return apierror.Errorf(apierror.KindConflict, "feature_level_too_low", "feature level is %d, and %s need level %d; finish the upgrade first",
			clusterMap.Settings.GetFeatureLevel(), feature, release.FeatureLevel3)
	}
	return nil
}

func (i *pendingIncrement) describeRequest(indexKey []byte) *writeid.Request {
	return &writeid.Request{IndexKey: indexKey, TTLMs: i.ttlMs, IsIncrement: true, Delta: i.delta}
}

// isCombinable reports whether the routed attempt is an increment that its group may execute.
func (p *pendingWrite) isCombinable() bool {
	return p.increment != nil && !p.increment.needsOwnCommand && p.refusal == nil && p.Deadline.GroupId == p.GroupID
}

// rejectIncrement makes the write store its 409, unless another attempt has taken effect.
func (p *pendingWrite) rejectIncrement(isOverflow bool) {
	p.mutation.Kind = &wire.Mutation_RejectedIncrement{RejectedIncrement: &wire.RejectedIncrement{IsOverflow: isOverflow}}
	p.Mutations, p.ResultQuery, p.increment.needsOwnCommand = []*wire.Mutation{p.mutation}, nil, true
}

// evaluateConflict takes a status after which the increment must be combined again.
func (i *pendingIncrement) evaluateConflict(status wire.WriteStatus) error {
	if status != wire.WriteStatus_WRITE_STATUS_NO_RESULT {
		i.conflictCount++
	}
	i.needsOwnCommand = status == wire.WriteStatus_WRITE_STATUS_QUERY_REQUIRED
	return errValueChanged
}

// startValue is the value from which a combined command counts.
type startValue struct {
	value int64
	// hash is nil for an absent key.
	hash         []byte
	isNotInteger bool
	// readerCount is the number of queued increments that preceded the linearizable read of the value. Only they may be rejected.
	readerCount int
}

// addExactly reports false for an overflow.
func addExactly(value, delta int64) (int64, bool) {
	sum := value + delta
	return sum, (sum >= value) == (delta >= 0)
}

func formatCounter(value int64) []byte { return strconv.AppendInt(nil, value, 10) }

// combineIncrements makes one command of the increments in queue, whose first one is that of w. It answers at least that one.
func (w *Writer) combineIncrements(queue *incrementQueue, own *queuedIncrement) {
	s, request, pending := w.service, w.request, own.pending
	duration := minTurnDuration << min(pending.increment.conflictCount, maxTurnDoublingCount)
	turn, err := s.index.TakeTurn(request.Task, pending.GroupID, pending.mutation.Key, duration, request.Deadline)
	var start startValue
	if err == nil {
		start, err = w.findStartValue(queue, pending, turn)
	}
	request.EndStage(inflight.StageIndex)
	var batch []*queuedIncrement
	var commit *indexclient.Commit
	if err != nil {
		batch = queue.takeFirst()
	} else if batch = queue.takeBatch(start); len(batch) > 0 {
		commit, err = w.prepareCommand(pending, batch, start, turn)
	}
	// The next command is prepared while this one commits.
	queue.appointCombiner()
	if commit == nil {
		if turn != nil {
			s.index.ReleaseTurn(pending.GroupID, pending.mutation.Key, turn.TurnId)
		}
		for _, queued := range batch {
			queued.finish(false, err)
		}
		return
	}
	s.Loop.Pacing.CountWrites(1)
	err = s.index.Commit(request.Task, commit, request.Deadline)
	for index, queued := range batch {
		if err == nil {
			result := &wire.WriteResult{Status: commit.Result.Status}
			if result.Status == wire.WriteStatus_WRITE_STATUS_INCREMENTED {
				result.Version, result.Value = commit.Result.Version-uint64(len(batch)-1-index), queued.value
			}
			queued.pending.Result, queued.pending.MapEpoch = result, commit.MapEpoch
		}
		queued.finish(true, err)
	}
}

// findStartValue reads the key, unless the turn has a value to which pending can be added.
func (w *Writer) findStartValue(queue *incrementQueue, pending *pendingWrite, turn *wire.TakeTurnResponse) (startValue, error) {
	if _, isExact := addExactly(turn.GetExpectedValue(), pending.increment.delta); turn.ExpectedValue != nil && isExact {
		hash := body.Sum(formatCounter(*turn.ExpectedValue))
		return startValue{value: *turn.ExpectedValue, hash: hash[:]}, nil
	}
	start := startValue{readerCount: queue.getLength()}
	result := w.reader.GetAndWait(readpath.GetRequest{Key: pending.mutation.Key[wire.TenantIDSize:], MaxValueSize: maxCounterSize})
	if errors.Is(result.Err, apierror.ErrNotFound) {
		return start, nil
	} else if result.Err != nil {
		return start, result.Err
	}
	value, err := strconv.ParseInt(string(result.Value.Data), 10, 64)
	start.value, start.hash, start.isNotInteger = value, result.Head.Hash, err != nil
	return start, nil
}

// prepareCommand certifies the last value of batch. own is the combiner's write, which remembers the rounds of stores.
func (w *Writer) prepareCommand(own *pendingWrite, batch []*queuedIncrement, start startValue, turn *wire.TakeTurnResponse) (*indexclient.Commit, error) {
	isUrgent := len(batch) >= minUrgentCount || turn.WaiterCount >= minUrgentWaiterCount
	commit, key := &indexclient.Commit{GroupID: own.GroupID, TurnID: turn.TurnId}, own.mutation.Key
	commit.Clear()
	commit.Identity, commit.Deadline.GroupId = nil, own.GroupID
	commit.Increment = &wire.Increment{PreviousHash: start.hash, Requests: make([]*wire.IncrementRequest, len(batch))}
	for index, queued := range batch {
		deadline := &wire.CommandDeadline{ElapsedMs: queued.pending.Deadline.ElapsedMs, RoutesEpoch: queued.pending.Deadline.RoutesEpoch}
		commit.Increment.Requests[index] = &wire.IncrementRequest{Identity: queued.pending.Identity, Deadline: deadline, Value: queued.value}
	}
	upload := storageclient.NewUpload(formatCounter(batch[len(batch)-1].value))
	defer upload.Release()
	put := commit.SetMutation(key, &wire.Condition{MustExist: start.hash != nil, MustNotExist: start.hash == nil}).GetPut()
	put.Body.Hash, put.Body.Size = upload.Hash[:], uint32(upload.Size)
	if start.hash == nil {
		put.TtlMs = batch[0].pending.increment.ttlMs
	}

	certification := &own.certification
	certification.TenantID, certification.IsUrgent = w.request.Tenant.ID, isUrgent
	certification.ReplaceUpload(upload)
	var err error
	commit.Receipts, err = w.certifyPut(put, certification)
	commit.EndsRound, certification.Upload = certification.EndsRound || isUrgent, nil
	if err == nil {
		err = w.confirmBatch(commit, batch)
	}
	if err != nil {
		return nil, err
	}
	w.cacheValue(key, upload, w.offerSmallValue(key, upload))
	return commit, nil
}

// confirmBatch repeats for every increment the checks that directly precede the commit of a put.
func (w *Writer) confirmBatch(commit *indexclient.Commit, batch []*queuedIncrement) error {
	var arrivedAt time.Time // of the oldest increment without a client's deadline
	for _, queued := range batch {
		if next := queued.request.GetEarliestArrival(); !queued.pending.clientDeadline.isPresent() && (arrivedAt.IsZero() || next.Before(arrivedAt)) {
			arrivedAt = next
		}
	}
	if !arrivedAt.IsZero() {
		if err := w.service.index.CheckPauses(w.request.Task, commit, arrivedAt, w.request.Deadline); err != nil {
			return err
		}
	}
	err := w.request.ConfirmValidity() // Its evidence of pauses is that of the whole gateway.
	for _, queued := range batch {
		err = cmp.Or(err, queued.request.CheckValidity())
	}
	return err
}
