package control

import (
	"context"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

// meterStorage adds the tenants' byte-hours. No turn is billed twice: its entry has a clock at or after its start,
// the next leader's clock continues from the last entry, and that leader begins with the following turn.
func (l *leader) meterStorage(ctx context.Context) {
	turnMs := metering.StorageTurnLength.Milliseconds()
	for turn := l.GetClockMs()/turnMs + 1; pace.Sleep(ctx, time.Duration(turn*turnMs-l.GetClockMs())*time.Millisecond); turn++ {
		if err := l.addByteHours(ctx, metering.StorageTurn(turn)); err != nil {
			l.node.Logger.Debug("cannot add byte-hours", "error", err)
		}
	}
}

// addByteHours bills no keys of a group that does not answer.
func (l *leader) addByteHours(ctx context.Context, turn metering.StorageTurn) error {
	state := l.GetState()
	if !state.Map.HasFeatureLevel(release.FeatureLevel3) || l.MayBeRestored() {
		return nil
	}
	tenantIDs := slices.DeleteFunc(state.Tenants.ListIDs(), func(tenantID uint64) bool { return !turn.HasTenant(tenantID) })
	slices.Sort(tenantIDs) // Replicas apply sorted rows faster.
	usages := broadcast.MeasureUsage(ctx, l.node.Router, tenantIDs, broadcastTimeout)
	var rows []metering.Row
	for _, tenantID := range tenantIDs {
		if byteHours := turn.ComputeByteHours(usages[tenantID].ValueBytes + usages[tenantID].HistoryBytes); byteHours > 0 {
			rows = append(rows, metering.Row{TenantID: tenantID, Counts: metering.Counts{ByteHours: byteHours}})
		}
	}
	for chunk := range slices.Chunk(rows, metering.TargetRowCount) {
		add := &root.AddRequestCounts{Counts: metering.EncodeRows(chunk...)}
		if err := l.Propose(ctx, &root.Command{Kind: &root.Command_AddRequestCounts{AddRequestCounts: add}}); err != nil {
			return err
		}
	}
	return nil
}
