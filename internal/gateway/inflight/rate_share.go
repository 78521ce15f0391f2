package inflight

import (
	"context"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/ratelimit"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const rateReportTimeout = time.Second

// sharedLimits has the cluster-wide limits that need a report.
type sharedLimits struct {
	mutex  sync.Mutex
	limits map[uint64]*rateLimit // by tenant id
}

func (s *sharedLimits) addLimit(tenantID uint64, limit *rateLimit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.limits == nil {
		s.limits = map[uint64]*rateLimit{}
	}
	s.limits[tenantID] = limit
}

// takeReport also returns the limit of each usage.
func (s *sharedLimits) takeReport() (report *wire.RateReport, reported []*rateLimit) {
	s.mutex.Lock()
	limits := s.limits
	s.limits = nil
	s.mutex.Unlock()
	report = &wire.RateReport{}
	for tenantID, limit := range limits {
		limit.mutex.Lock()
		usage := limit.limiter.TakeUsage(tenantID)
		if limit.isListed = usage != nil && limit.isClusterWide; limit.isListed {
			report.Usages, reported = append(report.Usages, usage), append(reported, limit)
			s.addLimit(tenantID, limit)
		}
		limit.mutex.Unlock()
	}
	return report, reported
}

func (a *Admitter) shareLimitsContinually(ctx context.Context) {
	for pace.Sleep(ctx, ratelimit.ReportInterval) {
		report, reported := a.sharedLimits.takeReport()
		if len(reported) == 0 {
			continue
		}
		// Without an answer, each limit applies to this gateway alone.
		callCtx, cancel := context.WithTimeout(ctx, rateReportTimeout)
		answer, _ := routing.CallLeader(callCtx, a.Router, clustermap.RootGroupID, wire.ShareRateLimits, report, rateReportTimeout)
		cancel()
		for index, limit := range reported {
			var share *wire.RateShare
			if len(answer.GetShares()) == len(reported) {
				share = answer.Shares[index]
			}
			limit.mutex.Lock()
			if limit.isClusterWide {
				limit.limiter.ApplyShare(share, time.Now())
			}
			limit.mutex.Unlock()
		}
	}
}
