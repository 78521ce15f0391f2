package admin

import (
	"cmp"
	"net/http"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func describeSettings(settings *wire.Settings) api.Settings {
	convert := func(milliseconds uint64) api.Duration {
		return api.Duration(time.Duration(milliseconds) * time.Millisecond)
	}
	return api.Settings{
		RepairDelay: convert(settings.RepairDelayMs), ReconcileInterval: convert(settings.ReconcileIntervalMs), TenantRetention: convert(settings.TenantRetentionMs),
		RepairBytesPerSecond: settings.RepairBytesPerSecond, IsCollectionPaused: settings.IsCollectionPaused, ErasurePeriod: convert(settings.ErasurePeriodMs),
	}
}

func getSettings(c *call) (int, any, error) {
	return http.StatusOK, describeSettings(c.state.Map.Settings), nil
}

func updateSettings(c *call) (int, any, error) {
	var request api.UpdateSettingsRequest
	err := c.decodeBody(&request)
	convert := func(name string, value *api.Duration, minimum time.Duration) *uint64 {
		if value == nil {
			return nil
		}
		if duration := time.Duration(*value); duration < minimum || duration > api.MaxSettingDuration {
			err = cmp.Or(err, root.Refuse(root.ReasonInvalid, "%s is %s, expected %s to %s", name, duration, minimum, api.MaxSettingDuration))
		}
		return new(uint64(time.Duration(*value).Milliseconds()))
	}
	update := &root.UpdateSettings{
		RepairDelayMs:        convert("repair_delay", request.RepairDelay, 0),
		ReconcileIntervalMs:  convert("reconcile_interval", request.ReconcileInterval, api.MinReconcileInterval),
		TenantRetentionMs:    convert("tenant_retention", request.TenantRetention, 0),
		RepairBytesPerSecond: request.RepairBytesPerSecond, IsCollectionPaused: request.IsCollectionPaused,
	}
	switch hasErasure := c.state.Map.HasFeatureLevel(release.FeatureLevel3); {
	case request.ErasurePeriod == nil || *request.ErasurePeriod == 0 && !hasErasure:
	case *request.ErasurePeriod == 0:
		update.ErasurePeriodMs = new(uint64(0))
	case hasErasure:
		update.ErasurePeriodMs = convert("erasure_period", request.ErasurePeriod, api.MinErasurePeriod)
	default:
		err = cmp.Or(err, root.Refuse(root.ReasonConflict, "feature level is %d, and erasure_period needs level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3))
	}
	if err == nil {
		err = c.propose(&root.Command{Kind: &root.Command_UpdateSettings{UpdateSettings: update}})
	}
	return http.StatusOK, describeSettings(c.state.Map.Settings), err
}
