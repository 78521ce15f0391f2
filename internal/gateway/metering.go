package gateway

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	reportTimeout      = 10 * time.Second
	finalReportTimeout = 3 * time.Second
)

func (g *Gateway) startMeter(runtimeDirectory string) {
	g.meter = metering.NewMeter(g.Incarnation, func(ctx context.Context, report *wire.RequestReport) error {
		if current := g.Maps.Get(); report.IsInherited && current.Epoch > 0 && !current.HasFeatureLevel(release.FeatureLevel2) {
			return nil // An older leader would refuse it forever, and so block all later reports.
		}
		layout, err := routing.CallLeader(ctx, g.Router, clustermap.RootGroupID, wire.ReportRequests, report, reportTimeout)
		if len(layout.GetCells()) > 0 {
			g.affinityLayout.Store(layout)
		}
		return err
	})
	if runtimeDirectory != "" {
		name := fmt.Sprintf("request-counts-%s-%d", g.Identity.ClusterID, g.Identity.NodeID)
		if err := g.meter.KeepInFile(filepath.Join(runtimeDirectory, name)); err != nil {
			g.Logger.Warn("a crash of this gateway will lose its latest request counts", "error", err)
		} else if count := g.meter.GetDamagedRecordCount(); count > 0 {
			g.Logger.Warn("discarded damaged request counts of an earlier process", "directory", runtimeDirectory, "record_count", count)
		}
	}
	g.Go(g.meter.ReportContinually)
}

// FlushRequestCounts reports the remaining counts of a gateway that serves no more requests.
func (g *Gateway) FlushRequestCounts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finalReportTimeout)
	defer cancel()
	if err := g.meter.Flush(ctx); err != nil {
		g.Logger.Warn("the tenants' usage may lack this gateway's latest requests, because the root group did not accept their report", "error", err)
	}
}

// meterRequest counts only a request that got an answer about its keys. A client repeats the others.
func (o *Operation) meterRequest(outcome Outcome) {
	status := outcome.Status
	if status >= http.StatusBadRequest && status != http.StatusNotFound && status != http.StatusPreconditionFailed {
		return
	}
	var byKind [kindCount]uint64
	byKind[outcome.Kind] = 1
	counts := metering.Counts{
		ReadCount: byKind[KindRead], WriteCount: byKind[KindWrite], ListCount: byKind[KindList], ReceivedBytes: uint64(outcome.ReceivedBytes),
	}
	if status < http.StatusMultipleChoices {
		counts.SentBytes = uint64(outcome.SentBytes)
	}
	o.gateway.meter.Add(metering.Row{TenantID: o.tenant.ID, Counts: counts})
}
