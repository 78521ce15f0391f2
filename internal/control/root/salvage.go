package root

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
)

var tenantSpan = salvage.GetKindSpan(kindTenant, kindTenant)

// Salvager is the salvage.Machine of the root group.
type Salvager struct {
	*Machine
	database *pebble.DB
	unknown  *salvage.UnknownKeys
}

// NewSalvager returns a Salvager. Its state is valid after CompleteState.
func NewSalvager() *Salvager { return &Salvager{Machine: NewMachine(func(*State) {})} }

func (s *Salvager) isComplete() bool { return len(s.unknown.GetSpans()) == 0 }

// LoadState implements salvage.Machine.
func (s *Salvager) LoadState(database *pebble.DB, unknown *salvage.UnknownKeys) error {
	if s.database, s.unknown = database, unknown; !s.isComplete() {
		return nil
	}
	return s.Restore(&consensus.Store{DB: database})
}

// ReplayEntry implements salvage.Machine.
func (s *Salvager) ReplayEntry(batch *pebble.Batch, logged consensus.Entry, commitBatch func() error) error {
	if s.isComplete() {
		if _, err := s.Apply(batch, logged); err != nil {
			return err
		}
		return s.Commit(commitBatch)
	}
	entry, err := decodeEntry(logged)
	if err != nil {
		return err
	}
	s.unknown.AddSpan(getRecordSpan(kindHeader, 0))
	if entry.FeatureLevel >= release.FeatureLevel2 { // Any entry may remove expired results.
		s.unknown.AddSpan(salvage.GetKindSpan(kindRequestResult, kindRequestResult))
	}
	for _, command := range entry.Commands {
		s.unknown.AddSpan(getWrittenSpan(command))
	}
	return nil
}

func getRecordSpan(kind byte, id uint64) *wire.Span {
	return &wire.Span{Start: makeKey(kind, id), End: append(makeKey(kind, id), 0)}
}

// getWrittenSpan bounds the records, besides the header and the results, that command may change.
func getWrittenSpan(command *Command) *wire.Span {
	switch kind := command.Kind.(type) {
	case *Command_AdvanceEpoch, *Command_PublishFloor, *Command_UpdateSettings, *Command_CheckHistory, *Command_ConfirmHistory:
		return getRecordSpan(kindHeader, 0)
	case *Command_RegisterNode, *Command_SetNodeState, *Command_UpdateNodes:
		return salvage.GetKindSpan(kindNode, kindNode)
	case *Command_SetVoters, *Command_SettleGroup, *Command_SetPreferredLeader:
		return salvage.GetKindSpan(kindGroup, kindGroup)
	case *Command_SetMembers, *Command_ReportDone, *Command_MarkDamaged:
		return salvage.GetKindSpan(kindPlacementGroup, kindProgress)
	case *Command_UpdateTenant:
		return getRecordSpan(kindTenant, kind.UpdateTenant.TenantId)
	case *Command_CreateTenant, *Command_SetTenantState, *Command_AddToken, *Command_RevokeToken:
		return tenantSpan
	}
	return &wire.Span{Start: []byte{kindHeader}}
}

// CompleteState implements salvage.Machine. It can do without tenants, and without progress, which reconciliation restores.
func (s *Salvager) CompleteState() (losses []string, err error) {
	spans := s.unknown.GetSpans()
	if s.unknown.Contains(makeKey(kindHeader, 0)) || s.unknown.Contains(makeKey(kindRoutes, 0)) ||
		spans.Overlaps(salvage.GetKindSpan(kindNode, kindPlacementGroup)) {
		return nil, fmt.Errorf("the cluster map is incomplete: no replica holds the database keys %v", spans)
	}
	if err := s.Restore(&consensus.Store{DB: s.database}); err != nil {
		return nil, err
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	for index, group := range s.applied.Map.PlacementGroups {
		if key := makeKey(kindProgress, uint64(index)); s.unknown.Contains(key) {
			_ = batch.Set(key, mustMarshal(&Progress{ReconciledFloors: make([]uint64, len(group.Members))}), nil) // Only an indexed batch fails.
		}
	}
	for _, tenant := range s.applied.Tenants.BuildDelta(0).Tenants {
		if key := makeKey(kindTenant, tenant.Id); s.unknown.Contains(key) {
			// Without its record, the tenant's keys would be unreachable.
			tenant = tenant.CloneVT()
			tenant.Tokens = nil
			if tenant.State == wire.TenantState_TENANT_STATE_DELETED {
				tenant.DeletedAtMs = s.applied.Header.ClockMs // It may have been restored, so its retention starts again.
			}
			_ = batch.Set(key, mustMarshal(tenant), nil)
			losses = append(losses, fmt.Sprintf("tenant %s has only an outdated record; it keeps that state and has no tokens", tenant.Name))
		}
	}
	for _, span := range spans.Clip(tenantSpan) {
		losses = append(losses, fmt.Sprintf("no replica can read the tenants from database key %x up to %x", span.Start, span.End))
	}
	return losses, batch.Commit(pebble.NoSync)
}
