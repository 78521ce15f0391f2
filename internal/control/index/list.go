package index

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// ListKeys serves wire.ListKeys. The response is valid until reply returns. If the caller has confirmed the term and the
// page is cached, it replies before it returns.
func (s *Service) ListKeys(request *wire.ListKeysRequest, reply func(*wire.ListKeysResponse, error)) {
	if request.Limit == 0 {
		reply(nil, rpc.Errorf(rpc.CodeInvalid, "limit is 0, expected at least 1"))
		return
	}
	if request.AsOfMs != 0 && (request.AsOfMs < 0 || len(request.Start) < wire.TenantIDSize) {
		reply(nil, rpc.Errorf(rpc.CodeInvalid, "as_of_ms is %d and start has %d bytes, expected a positive time and a tenant id", request.AsOfMs, len(request.Start)))
		return
	}
	s.RecordWitnessedCommit(request.GroupId, request.Witnessed)
	s.clocks.DetectPause(request.GatewayClock, s.options.ReadLocalClocks())
	g, status, err := s.getVerifiedGroup(request.GroupId)
	var clock clocks.Reading
	if err == nil {
		clock, err = g.readClock()
	}
	if err != nil {
		reply(nil, err)
		return
	}
	l := &list{group: g, request: request, page: state.NewListPage(request, clock), deadline: s.getCallerDeadline(request.TimeoutMs), reply: reply}
	if request.ConfirmedTerm == status.Term {
		l.readCache(nil)
		return
	}
	g.replica.ReadBarrier(func(err error) { l.readCache(classifyError(err)) })
}

// list is a request in progress. Its methods continue after a step that ended with err.
type list struct {
	group    *group
	request  *wire.ListKeysRequest
	page     *state.ListPage
	snapshot *state.Snapshot // of a search by hash
	deadline time.Time
	reply    func(*wire.ListKeysResponse, error)
}

func (l *list) readCache(err error) {
	if err == nil && len(l.request.Hash) == 0 && l.request.AsOfMs == 0 {
		err = l.group.machine.ReadCachedEntries(l.page)
	}
	l.scanRest(err)
}

func (l *list) scanRest(err error) {
	g := l.group
	if _, err := g.checkLeadership(); err != nil { // It follows each read.
		l.reply(nil, err)
		return
	}
	switch {
	case errors.Is(err, state.ErrKeyIsDue):
		g.committer.advanceTime(&l.page.Clock, l.readCache)
		return
	case err != nil:
		l.reply(nil, err) // The page would claim to cover keys that it has not read.
	case l.page.IsComplete:
		g.load.recordList(l.page.Response.Entries, l.page.KeyCount)
		l.page.Response.ElapsedMs = g.getReportedElapsedMs(l.page.Clock)
		l.reply(&l.page.Response, nil)
	default:
		g.service.scheduleScan(l.request.Start, l.deadline, l.scan, l.scanRest)
		return
	}
	buffer.Put(l.page.Response.Entries)
}

func (l *list) scan() error {
	if l.request.AsOfMs != 0 {
		return l.group.machine.ScanPastEntries(l.page)
	}
	if len(l.request.Hash) == 0 {
		return l.group.machine.ScanEntries(l.page)
	}
	return l.continueHashSearch()
}

// continueHashSearch uses one snapshot for all steps. It would otherwise miss a value that moves to an earlier key.
func (l *list) continueHashSearch() (err error) {
	if l.snapshot == nil {
		if l.snapshot, err = l.group.machine.RetainSnapshot(); err != nil {
			return err
		}
		reply := l.reply
		l.reply = func(response *wire.ListKeysResponse, err error) { reply(response, cmp.Or(err, l.snapshot.Close())) }
	}
	var isExhaustive bool
	response := &l.page.Response
	step := &wire.ListKeysRequest{Hash: l.request.Hash, Start: response.NextStart, End: l.request.End}
	if response.MatchingHead, response.NextStart, isExhaustive, err = l.snapshot.FindLiveHead(step, l.page.Clock); isExhaustive {
		for _, span := range l.snapshot.GetOwnedSpans().Clip(&wire.Span{Start: step.Start, End: response.NextStart}) {
			response.SearchedSpans = keyspan.Set(response.SearchedSpans).Add(span)
		}
	}
	l.page.IsComplete = response.MatchingHead != nil || bytes.Equal(response.NextStart, step.End)
	return err
}
