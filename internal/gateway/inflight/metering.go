package inflight

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

const (
	reportTimeout      = 10 * time.Second
	finalReportTimeout = 3 * time.Second
)

func (a *Admitter) startMeter(runtimeDirectory string) error {
	a.meter = metering.NewMeter(a.Incarnation, func(ctx context.Context, report *wire.RequestReport) error {
		layout, err := routing.CallLeader(ctx, a.Router, clustermap.RootGroupID, wire.ReportRequests, report, reportTimeout)
		if len(layout.GetCells()) > 0 {
			a.affinityLayout.Store(layout)
		}
		return err
	})
	if runtimeDirectory != "" {
		name := fmt.Sprintf("request-counts-%s-%d", a.Identity.ClusterID, a.Identity.NodeID)
		if err := a.meter.KeepInFile(filepath.Join(runtimeDirectory, name)); errors.Is(err, fileutil.ErrInUse) {
			// Counts beside that process would be lost at a kill, and would make its file look like an old copy.
			return fmt.Errorf("%w; end that process first, or set another $RUNTIME_DIRECTORY", err)
		} else if err != nil {
			a.Logger.Warn("a crash of this gateway will lose its latest request counts", "error", err)
		} else if count := a.meter.GetDamagedRecordCount(); count > 0 {
			a.Logger.Warn("discarded damaged request counts of an earlier process", "directory", runtimeDirectory, "record_count", count)
		}
	}
	a.Go(a.meter.ReportContinually)
	return nil
}

// FlushRequestCounts reports the remaining counts of a gateway that serves no more requests.
func (a *Admitter) FlushRequestCounts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finalReportTimeout)
	defer cancel()
	if err := a.meter.Flush(ctx); err != nil {
		a.Logger.Warn("the tenants' usage may lack this gateway's latest requests, because the root group did not accept their report", "error", err)
	}
}

// SetBilledCounts makes the request count once for each of its keys.
func (r *Request) SetBilledCounts(readCount, writeCount int) {
	r.billedReadCount, r.billedWriteCount = readCount, writeCount
}

// ChargeBulkKeys counts each key of a bulk request against the tenant's rate limit, and in its key counts if it succeeds.
func (r *Request) ChargeBulkKeys(keyCount int) {
	r.bulkKeyCount = keyCount
	r.ChargeRequests(keyCount - 1)
}

// meterRequest counts only a request that got an answer about its keys. A client repeats the others.
func (r *Request) meterRequest(outcome Outcome) {
	if outcome.isRefusal() {
		return
	}
	var byKind [kindCount]uint64
	if byKind[KindRead], byKind[KindWrite] = uint64(r.billedReadCount), uint64(r.billedWriteCount); byKind == [kindCount]uint64{} {
		byKind[outcome.Kind] = 1
	}
	counts := metering.Counts{
		ReadCount: byKind[KindRead], WriteCount: byKind[KindWrite], ListCount: byKind[KindList], ReceivedBytes: uint64(outcome.ReceivedBytes),
	}
	if r.bulkKeyCount > 1 && r.admitter.Maps.Get().HasFeatureLevel(release.FeatureLevel3) {
		if outcome.Kind == KindWrite {
			counts.FurtherWrittenKeyCount = uint64(r.bulkKeyCount - 1)
		} else {
			counts.FurtherReadKeyCount = uint64(r.bulkKeyCount - 1)
		}
	}
	if outcome.Status < http.StatusMultipleChoices {
		counts.SentBytes = uint64(outcome.SentBytes)
	}
	r.admitter.meter.Add(metering.Row{TenantID: r.Tenant.ID, Counts: counts})
}
