package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/affinity/layout"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

type receivedReport struct {
	id                  *root.ReportID
	rows                []metering.Row
	isUrgent            bool
	isInherited         bool
	previousIncarnation uint64
	previousSequence    uint64
	fileStartNs         int64
	result              chan<- reportResult
}

type reportResult struct {
	layout *wire.AffinityLayout
	err    error
}

// reportBatch sums the reports of all gateways, so that the root log has one row per tenant and interval.
type reportBatch struct {
	ids     []*root.ReportID
	sums    metering.Table
	results []chan<- reportResult
	isDue   bool
}

func (n *controlNode) receiveRequestReport(ctx context.Context, call *rpc.Incoming, report *wire.RequestReport) (*wire.AffinityLayout, error) {
	rows, err := metering.DecodeRows(report.Counts)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	if report.IsInherited || report.PreviousSequence > 0 || report.FileStartNs > 0 { // A deposed leader would drop it for a report that its totals lack.
		if _, err := n.waitForRootBarrier(ctx); err != nil {
			return nil, err
		}
	}
	id := &root.ReportID{NodeId: call.Peer.NodeID, Incarnation: report.Incarnation, Sequence: report.Sequence, ProcessStart: report.ProcessStart}
	result := make(chan reportResult, 1)
	select {
	case n.requestReports <- receivedReport{id, rows, report.IsUrgent, report.IsInherited, report.PreviousIncarnation, report.PreviousSequence, report.FileStartNs, result}:
		answer := <-result
		return answer.layout, answer.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// getRequestTotals waits for a barrier, because a deposed leader would report less than an earlier reading.
func (n *controlNode) getRequestTotals(ctx context.Context, _ *rpc.Incoming, query *wire.RequestTotalsQuery) (*wire.RequestCounts, error) {
	current, err := n.getLeader()
	if err == nil {
		_, err = n.waitForRootBarrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	return metering.EncodeRows(metering.Row{TenantID: query.TenantId, Counts: current.GetState().Requests.Get(query.TenantId)}), nil
}

// commitRequestReports answers every report that it receives.
func (n *controlNode) commitRequestReports(ctx context.Context) {
	var planner layout.Planner
	for {
		select {
		case first := <-n.requestReports:
			if current, err := n.getLeader(); err != nil {
				first.result <- reportResult{err: err}
			} else {
				n.collectReports(ctx, current, first).commit(ctx, current, &planner, n.tenants)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (n *controlNode) collectReports(ctx context.Context, current *leader, first receivedReport) *reportBatch {
	ctx, cancel := context.WithTimeout(ctx, metering.CommitInterval)
	defer cancel()
	batch := &reportBatch{}
	batch.addReport(current.GetState(), first)
	for len(batch.ids) > 0 && !batch.isDue {
		select {
		case report := <-n.requestReports:
			batch.addReport(current.GetState(), report)
		case <-ctx.Done():
			return batch
		}
	}
	return batch
}

func (r receivedReport) isFromOldFile(state *root.State) bool {
	previous := &root.ReportID{NodeId: r.id.NodeId, Incarnation: r.previousIncarnation, Sequence: r.previousSequence}
	isOrdered := r.previousSequence > 0
	if r.fileStartNs > 0 {
		previous.Sequence = 1 // Such a file has sent at most the first report of previousIncarnation.
		isOrdered = state.Requests.GetLastStartNs(r.id) >= r.fileStartNs
	}
	return isOrdered && state.Requests.HasReportAfter(previous)
}

// mayBeRepetition is true for an inherited report that the totals may include, although HasReport does not find it.
func (r receivedReport) mayBeRepetition(state *root.State) bool {
	if !r.isInherited {
		return false
	}
	lastStartNs := state.Requests.GetLastStartNs(r.id)
	isFirstOfNewFile := r.previousIncarnation == 0 && lastStartNs > 0 && lastStartNs < r.id.ProcessStart.GetMonotonicNs()
	return !isFirstOfNewFile && state.Requests.HasOtherIncarnation(r.id, r.previousIncarnation)
}

func (b *reportBatch) addReport(state *root.State, report receivedReport) {
	switch id := report.id; {
	case state.Requests.HasReport(id), report.mayBeRepetition(state), report.isFromOldFile(state):
		report.result <- reportResult{layout: &wire.AffinityLayout{}}
		return
	case !report.isInherited && state.Map.Nodes[id.NodeId].GetIncarnation() != id.Incarnation:
		// The totals recognize the repeated reports of only one incarnation.
		report.result <- reportResult{err: rpc.Errorf(rpc.CodeUnavailable, "incarnation %x of node %d is not registered", id.Incarnation, id.NodeId)}
		return
	case !slices.ContainsFunc(b.ids, id.EqualVT):
		b.ids = append(b.ids, id)
		b.sums.Add(report.rows...)
	}
	b.results = append(b.results, report.result)
	b.isDue = report.isUrgent || len(b.sums.Rows) >= metering.TargetRowCount
}

func (b *reportBatch) buildCommand() *root.AddRequestCounts {
	// Every replica then reads and writes the totals in key order, which is several times faster.
	rows := slices.SortedFunc(slices.Values(b.sums.Rows), func(left, right metering.Row) int { return cmp.Compare(left.TenantID, right.TenantID) })
	return &root.AddRequestCounts{ReportIds: b.ids, Counts: metering.EncodeRows(rows...)}
}

func (b *reportBatch) commit(ctx context.Context, current *leader, planner *layout.Planner, tenants *clustermap.Tenants) {
	if len(b.ids) == 0 {
		return
	}
	add := b.buildCommand()
	var answer reportResult
	if err := current.Propose(ctx, &root.Command{Kind: &root.Command_AddRequestCounts{AddRequestCounts: add}}); err != nil {
		answer.err = rpc.Errorf(rpc.CodeUnknown, "add request counts: %v", err) // Each gateway repeats its report.
	} else {
		answer.layout = planner.AddRows(time.Now(), b.sums.Rows, current.GetState().Map, tenants)
	}
	for _, result := range b.results {
		result <- answer
	}
}
