package index

import (
	"cmp"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	maxVersionCount = 10_000
	// maxSettingCount keeps a log entry small. The caller's next request continues.
	maxSettingCount = 4096
	// A tenant counts as reading its history for this long after each read of a past value.
	historyReadRetention = 30 * time.Second
)

// SetHistory serves wire.SetHistory. It adds a log entry only if a setting differs from the group's.
func (s *Service) SetHistory(request *wire.SetHistoryRequest, reply func(*wire.SetHistoryResponse, error)) {
	g, _, err := s.getLedGroup(request.GroupId)
	var clock clocks.Reading
	if err == nil {
		clock, err = g.readClock()
	}
	if err == nil && !s.options.Maps.Get().HasFeatureLevel(release.FeatureLevel3) {
		err = rpc.Errorf(rpc.CodeUnavailable, "history needs feature level %d, which the leader of group %d has not received", release.FeatureLevel3, g.id)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	g.historyQuotas.recordExcess(request.Settings, g.machine)
	logged := &wire.SetHistoryRequest{DirectoryVersion: request.DirectoryVersion}
	plan := func(read *state.Snapshot) (response *wire.SetHistoryResponse, err error) {
		logged.Settings, response, err = g.machine.PlanHistorySettings(read, request, !clock.IsUncertain())
		return response, err
	}
	serveAfterBarrier(g, s.listWorkers, plan, func(response *wire.SetHistoryResponse, err error) {
		if err != nil || len(logged.Settings) == 0 {
			reply(response, err)
			return
		}
		logged.Settings = logged.Settings[:min(len(logged.Settings), maxSettingCount)]
		g.propose(&wire.IndexEntry{HistorySettings: logged}, func(_ any, err error) {
			if err != nil {
				reply(nil, err)
				return
			}
			serveSnapshot(g, s.listWorkers, plan, reply)
		})
	})
}

// ReadHistory serves wire.ReadHistory.
func (s *Service) ReadHistory(request *wire.ReadHistoryRequest, reply func(*wire.ReadHistoryResponse, error)) {
	err := checkKeys(request.Key)
	if min(request.AsOfMs, request.BeforeTimeMs) < 0 || request.AsOfMs == 0 && (request.Limit == 0 || request.Limit > maxVersionCount) {
		err = rpc.Errorf(rpc.CodeInvalid, "as_of_ms=%d, before_time_ms=%d and limit=%d: expected a positive as_of_ms, or a limit of 1 to %d",
			request.AsOfMs, request.BeforeTimeMs, request.Limit, maxVersionCount)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	s.RecordWitnessedCommit(request.GroupId, request.Witnessed)
	s.clocks.DetectPause(request.GatewayClock, s.options.ReadLocalClocks())
	g, status, err := s.getVerifiedGroup(request.GroupId)
	r := &historyRead{group: g, request: request, deadline: s.getCallerDeadline(request.TimeoutMs), reply: reply}
	if err == nil {
		r.clock, err = g.readClock()
	}
	if err != nil || request.ConfirmedTerm == status.Term {
		r.scheduleRead(err)
		return
	}
	g.replica.ReadBarrier(func(err error) { r.scheduleRead(classifyError(err)) })
}

// historyRead is a request in progress. Its methods continue after a step that ended with err.
type historyRead struct {
	group    *group
	request  *wire.ReadHistoryRequest
	response *wire.ReadHistoryResponse
	clock    clocks.Reading
	deadline time.Time
	reply    func(*wire.ReadHistoryResponse, error)
}

func (r *historyRead) scheduleRead(err error) {
	if err != nil {
		r.reply(nil, err)
		return
	}
	r.group.service.scheduleScan(r.request.Key, r.deadline, func() error {
		return r.group.machine.ReadSnapshot(func(read *state.Snapshot) (err error) {
			r.response, err = read.ReadHistory(r.request, r.clock)
			return err
		})
	}, r.finishRead)
}

func (r *historyRead) finishRead(err error) {
	g := r.group
	_, leadershipErr := g.checkLeadership()
	switch err = cmp.Or(leadershipErr, err); {
	case errors.Is(err, state.ErrKeyIsDue):
		g.committer.advanceTime(&r.clock, r.scheduleRead)
	case err != nil:
		r.reply(nil, err)
	default:
		g.load.recordReads([][]byte{r.request.Key})
		if len(r.response.Head) > 0 {
			g.historyQuotas.recordRead(store.GetTenantID(r.request.Key), g.service.options.Runtime.Now())
		}
		r.response.ElapsedMs = g.getReportedElapsedMs(r.clock)
		r.reply(r.response, nil)
	}
}

// historyQuotas is what a leader knows for the pruning of the tenants that are over their quota. It is safe for concurrent use.
type historyQuotas struct {
	mutex sync.Mutex
	// Both are by tenant id. maxBytes has the size to which the sweeps reduce a tenant's history, once.
	maxBytes   map[uint64]uint64
	lastReadAt map[uint64]time.Time
}

func newHistoryQuotas() *historyQuotas {
	return &historyQuotas{maxBytes: map[uint64]uint64{}, lastReadAt: map[uint64]time.Time{}}
}

func (q *historyQuotas) recordExcess(settings []*wire.HistorySetting, machine *state.Machine) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, setting := range settings {
		if delete(q.maxBytes, setting.TenantId); setting.ExcessShare > 0 {
			q.maxBytes[setting.TenantId] = uint64(float64(machine.Tenants.GetUsage(setting.TenantId).HistoryBytes) * max(0, 1-setting.ExcessShare))
		}
	}
}

// listExcessBytes also drops what is outdated.
func (q *historyQuotas) listExcessBytes(machine *state.Machine, now time.Time) map[uint64]uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.DeleteFunc(q.lastReadAt, func(_ uint64, readAt time.Time) bool { return now.Sub(readAt) > historyReadRetention })
	excessBytes := map[uint64]uint64{}
	for tenantID, maxBytes := range q.maxBytes {
		if byteCount := machine.Tenants.GetUsage(tenantID).HistoryBytes; byteCount > maxBytes {
			excessBytes[tenantID] = byteCount - maxBytes
		} else {
			delete(q.maxBytes, tenantID)
		}
	}
	return excessBytes
}

func (q *historyQuotas) recordRead(tenantID uint64, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastReadAt[tenantID] = now
}

func (q *historyQuotas) markReadUsages(usages []*wire.HistoryUsage) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, usage := range usages {
		_, usage.IsBeingRead = q.lastReadAt[usage.TenantId]
	}
}

// clearLimits keeps a later term from pruning by a measurement of this one.
func (q *historyQuotas) clearLimits() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(q.maxBytes)
}
