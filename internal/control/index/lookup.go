package index

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

// maxLoopReadCount is the most heads that one job of the event loop reads from the database, at about 6 µs each. A worker
// would cost a thread wakeup, which is worth about 15 of them.
const maxLoopReadCount = 32

// Lookup serves wire.Lookup. If the caller confirms the term and all keys are cached, it replies
// before it returns.
func (s *Service) Lookup(request *wire.LookupRequest, reply func(*wire.LookupResponse, error)) {
	s.RecordWitnessedCommit(request.GroupId, request.Witnessed)
	s.clocks.DetectPause(request.GatewayClock, s.options.ReadLocalClocks())
	g, status, err := s.getTenantGroup(request.GroupId)
	if err == nil {
		err = checkKeys(request.Keys...)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	if g.replica.HasDiverged() {
		g.lookUpDiverged(request, reply)
		return
	}
	s.values.addOffers(request.OfferedValues)
	l := &lookup{group: g, request: request, keys: request.Keys, reply: reply}
	if l.clock, err = g.readClock(); err != nil {
		reply(nil, err)
		return
	}
	s.options.Budget.RecordRequests(1)
	s.metrics.lookups.Add(float64(len(request.Keys)))
	g.load.recordReads(request.Keys)
	g.sample.addKeys(request.Keys)
	l.response.RoundIntervalMs = s.grant.countRound(s.options.Runtime.Now())
	l.response.Heads = make([][]byte, len(request.Keys))
	if request.CallerConfirmsTerm && len(status.Membership.Outgoing) == 0 {
		l.response.Term, l.response.Voters = status.Term, status.Membership.Voters
		l.readCache(nil)
		return
	}
	g.replica.ReadBarrier(func(err error) { l.readCache(classifyError(err)) })
}

// GetTerms serves wire.GetTerms.
func (s *Service) GetTerms(_ *wire.Empty, reply func(*wire.GetTermsResponse, error)) {
	s.options.Budget.RecordRequests(1)
	terms := s.options.Host.AppendTerms(make([]consensus.ReplicaTerm, 0, 16))
	messages := make([]wire.ReplicaTerm, len(terms))
	response := &wire.GetTermsResponse{Replicas: make([]*wire.ReplicaTerm, len(terms))}
	for index, term := range terms {
		message := &messages[index]
		message.GroupId, message.ReplicaId, message.Term = term.GroupID, term.ReplicaID, term.Term
		response.Replicas[index] = message
	}
	reply(response, nil)
}

// lookup is a request in progress. Each key's ownership, expiry and head come from one state. Different
// keys may come from different states, all of which are current at some time during the request.
type lookup struct {
	group    *group
	request  *wire.LookupRequest
	keys     [][]byte
	reply    func(*wire.LookupResponse, error)
	response wire.LookupResponse
	clock    clocks.Reading
	missedAt time.Time // when the head cache lacked a key
	// hasDueKey reports a head that has expired by clock.NowMs, but not by its state's group time.
	hasDueKey bool
}

func (l *lookup) fail(err error) { l.reply(nil, err) }

// readCache continues after a step that ended with err.
func (l *lookup) readCache(err error) {
	if err != nil {
		l.fail(err)
		return
	}
	l.hasDueKey, l.response.UnownedIndexes, l.response.UncertainIndexes = false, nil, nil
	current, missingIndexes, err := l.group.machine.ReadCachedHeads(l.keys, l.response.Heads)
	if err != nil {
		l.fail(err)
		return
	}
	laterMisses := missingIndexes
	for index := range l.keys {
		if len(laterMisses) > 0 && laterMisses[0] == index {
			laterMisses = laterMisses[1:]
		} else {
			l.resolveKey(&current, index)
		}
	}
	if len(missingIndexes) == 0 {
		l.finish()
		return
	}
	l.readDatabase(missingIndexes)
}

// readDatabase waits for a commit in progress only if that may change one of the keys, and then on a worker.
func (l *lookup) readDatabase(indexes []int) {
	service, machine := l.group.service, l.group.machine
	service.metrics.lookupMisses.Add(float64(len(indexes)))
	l.missedAt = service.options.Runtime.Now()
	submit := func(run func()) { service.lookupWorkers.submit(job{run: run, fail: l.fail}) }
	load := func() {
		read, err := machine.LoadRecentHeads(l.keys, l.response.Heads, indexes)
		if err != nil || machine.AreHeadsUnchanged(&read, l.keys, indexes) {
			l.resolveLoadedKeys(&read, indexes, err)
			return
		}
		submit(func() {
			read, err := machine.LoadHeads(l.keys, l.response.Heads, indexes)
			l.resolveLoadedKeys(&read, indexes, err)
		})
	}
	if len(indexes) > maxLoopReadCount {
		submit(load)
		return
	}
	l.group.readGate.Post(load, func() { submit(load) })
}

// resolveLoadedKeys continues after a load of the heads at indexes that ended with err.
func (l *lookup) resolveLoadedKeys(read *state.Summary, indexes []int, err error) {
	if err != nil {
		l.fail(err)
		return
	}
	options := &l.group.service.options
	options.Budget.RecordRead(options.Runtime.Now().Sub(l.missedAt))
	l.group.machine.FillCache(read, l.keys, l.response.Heads, indexes)
	for _, index := range indexes {
		l.resolveKey(read, index)
	}
	l.finish()
}

// resolveKey turns the stored head at index into the answer.
func (l *lookup) resolveKey(read *state.Summary, index int) {
	switch end := store.ParseExpiry(l.response.Heads[index]); {
	case !read.Owns(l.keys[index]):
		withholdHead(&l.response, index)
	case l.clock.IsUndecided(end) && !store.IsExpired(end.ExpiresAtMs, read.TimeMs):
		withholdHead(&l.response, index)
		l.response.UncertainIndexes = append(l.response.UncertainIndexes, uint32(index))
	case store.IsExpired(end.ExpiresAtMs, read.TimeMs):
		l.response.Heads[index] = nil
	case store.IsExpired(end.ExpiresAtMs, l.clock.NowMs):
		l.hasDueKey = true
	}
}

func withholdHead(response *wire.LookupResponse, index int) {
	response.Heads[index], response.UnownedIndexes = nil, append(response.UnownedIndexes, uint32(index))
}

func (l *lookup) finish() {
	if _, err := l.group.checkLeadership(); err != nil {
		l.fail(err)
		return
	}
	if l.hasDueKey {
		// Reporting the key as absent without a commit would let a leader with a slower clock revive it.
		l.group.committer.advanceTime(&l.clock, l.readCache)
		return
	}
	l.group.service.values.attachValues(l.request, &l.response)
	l.response.TimeMs, l.response.ElapsedMs = l.clock.NowMs, l.group.getReportedElapsedMs(l.clock)
	slices.Sort(l.response.UnownedIndexes)
	l.reply(&l.response, nil)
}
