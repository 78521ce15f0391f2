package control

import (
	"context"
	"errors"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	maxQueuedProposals = 8192
	// An entry stops growing at this size, which leaves room for the largest single proposal.
	entryTargetBytes = consensus.MaxEntryBytes / 4
)

// proposer keeps one entry of the root group in flight, and puts the commands that arrive meanwhile
// into the next one.
type proposer struct {
	replica    *consensus.Replica
	getClockMs func() int64
	getState   func() *root.State
	queue      chan *proposal
	stopped    <-chan struct{}
	branchID   uint64
}

type proposal struct {
	commands []*root.Command
	deadline time.Time // until which it may wait for other proposals
	result   chan error
}

// propose applies commands in one entry, and returns their refusals or an *rpc.Error.
func (p *proposer) propose(ctx context.Context, linger time.Duration, commands ...*root.Command) error {
	if err := wire.CheckRequest(&root.Entry{Commands: commands}); err != nil {
		return err
	}
	if p.replica.HasDiverged() {
		return errRootDiverged
	}
	queued := &proposal{commands, time.Now().Add(linger), make(chan error, 1)}
	select {
	case p.queue <- queued:
	default:
		return rpc.Errorf(rpc.CodeUnavailable, "the root group has %d queued proposals", maxQueuedProposals)
	}
	select {
	case err := <-queued.result:
		return err
	case <-p.stopped:
		return errLeadershipEnded
	case <-ctx.Done():
		return ctx.Err()
	}
}

var errLeadershipEnded = rpc.Errorf(rpc.CodeUnknown, "the node no longer leads the root group")

func (p *proposer) run(ctx context.Context) {
	for {
		select {
		case first := <-p.queue:
			p.commitBatch(ctx, p.collectBatch(first))
		case <-ctx.Done():
			return
		}
	}
}

func (p *proposer) collectBatch(next *proposal) (batch []*proposal) {
	deadline := next.deadline
	for size := 0; next != nil; {
		batch = append(batch, next)
		size += (&root.Entry{Commands: next.commands}).SizeVT()
		if size >= entryTargetBytes {
			break
		}
		if next.deadline.Before(deadline) {
			deadline = next.deadline
		}
		next = p.receiveUntil(deadline)
	}
	return batch
}

// receiveUntil returns the next proposal, or nil if none is queued at the deadline.
func (p *proposer) receiveUntil(deadline time.Time) *proposal {
	if len(p.queue) > 0 {
		return <-p.queue
	}
	select {
	case next := <-p.queue:
		return next
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

func (p *proposer) buildEntry(batch []*proposal) *root.Entry {
	entry := &root.Entry{ClockMs: p.getClockMs(), BranchId: p.branchID, FeatureLevel: p.getState().Map.GetEntryFeatureLevel()}
	entry.UnixMs = time.Now().UnixMilli()
	for _, queued := range batch {
		entry.Commands = append(entry.Commands, queued.commands...)
	}
	// Storage nodes of format 1 have no history point, so nothing can show that these control disks are the newest.
	if current := p.getState().Map; current.History == nil && len(current.PlacementGroups) > 0 {
		pause := &root.UpdateSettings{IsCollectionPaused: new(true)}
		entry.Commands = append(entry.Commands, &root.Command{Kind: &root.Command_UpdateSettings{UpdateSettings: pause}})
	}
	return entry
}

func (p *proposer) commitBatch(ctx context.Context, batch []*proposal) {
	var result any
	data, err := p.buildEntry(batch).MarshalVT()
	if err == nil {
		result, err = p.replica.ProposeAndWait(ctx, data)
	}
	refusals, _ := result.([]error)
	for _, queued := range batch {
		if err != nil {
			queued.result <- classifyProposalError(err)
			continue
		}
		queued.result <- errors.Join(refusals[:len(queued.commands)]...)
		refusals = refusals[len(queued.commands):]
	}
}

func classifyProposalError(err error) error {
	if notLeader, ok := errors.AsType[*consensus.NotLeaderError](err); ok {
		return rpc.NewNotLeaderError(clustermap.RootGroupID, notLeader.LeaderNode)
	}
	if errors.Is(err, consensus.ErrNotAppended) {
		return rpc.Errorf(rpc.CodeUnavailable, "root group: %v", err)
	}
	return rpc.Errorf(rpc.CodeUnknown, "root group: %v", err)
}
