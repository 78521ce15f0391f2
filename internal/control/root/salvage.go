package root

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
)

var (
	progressSpan      = salvage.GetKindSpan(kindProgress, kindProgress)
	tenantSpan        = salvage.GetKindSpan(kindTenant, kindTenant)
	totalsSpan        = salvage.GetKindSpan(kindRequestTotals, kindLastReport)
	shardedTotalsSpan = salvage.GetKindSpan(kindRecentTotals, kindTotalsCheckpoint)
	resultSpan        = salvage.GetKindSpan(kindRequestResult, kindRequestResult)
)

// Salvager is the salvage.Machine of the root group.
type Salvager struct {
	*Machine
	database *pebble.DB
	unknown  *salvage.UnknownKeys
	// hasMap is set once every record that the commands of the map read was known, apart from the request results.
	// From then on every entry is applied, so the map is current although its keys count as unknown.
	hasMap bool
	// hasResetProgress is set if hasMap holds only with empty records in place of unknown progress. Entries may then have
	// other effects on the map than they had, so the next store must establish it again.
	hasResetProgress bool
}

// NewSalvager returns a Salvager. Its state is valid after CompleteState.
func NewSalvager() *Salvager { return &Salvager{Machine: NewMachine(func(*State) {})} }

func (s *Salvager) isComplete() bool { return len(s.unknown.GetSpans()) == 0 }

func (s *Salvager) lacksMapRecord() bool {
	return s.unknown.Contains(makeKey(kindHeader, 0)) || s.unknown.Contains(makeKey(kindRoutes, 0)) ||
		s.unknown.GetSpans().Overlaps(salvage.GetKindSpan(kindNode, kindPlacementGroup))
}

// LoadState implements salvage.Machine.
func (s *Salvager) LoadState(database *pebble.DB, unknown *salvage.UnknownKeys) error {
	s.database, s.unknown = database, unknown
	if !s.hasMap || s.hasResetProgress {
		s.hasMap = !s.lacksMapRecord() && !unknown.Contains(makeKey(kindMoves, 0))
		s.hasResetProgress = s.hasMap && unknown.GetSpans().Overlaps(progressSpan)
	}
	switch {
	case s.hasResetProgress:
		return s.resetUnknownProgress()
	case s.hasMap:
		return s.Restore(&consensus.Store{DB: database})
	}
	return nil
}

// resetUnknownProgress loads the state, in which no member with unknown progress is reconciled.
func (s *Salvager) resetUnknownProgress() error {
	store := &consensus.Store{DB: s.database}
	err := s.Restore(store)
	for index, group := range s.applied.Map.PlacementGroups {
		if key := makeKey(kindProgress, uint64(index)); err == nil && s.unknown.Contains(key) {
			err = s.database.Set(key, mustMarshal(&Progress{ReconciledFloors: make([]uint64, len(group.Members))}), pebble.NoSync)
		}
	}
	if err != nil {
		return err
	}
	return s.Restore(store)
}

// ReplayEntry implements salvage.Machine.
func (s *Salvager) ReplayEntry(batch *pebble.Batch, logged consensus.Entry, commitBatch func() error) error {
	entry, err := decodeEntry(logged)
	if err != nil {
		return err
	}
	isExact := s.isComplete()
	if s.hasMap {
		if _, err := s.Apply(batch, logged); err != nil {
			return err
		}
		if err := s.Commit(commitBatch); err != nil || isExact {
			return err
		}
	}
	s.unknown.AddSpan(getRecordSpan(kindHeader, 0))
	if entry.FeatureLevel >= release.FeatureLevel2 { // Any entry may remove expired results.
		s.unknown.AddSpan(resultSpan)
	}
	for _, command := range entry.Commands {
		s.unknown.AddSpan(s.getWrittenSpan(command))
		if command.GetAddRequestCounts() != nil { // The group's level may exceed the entry's.
			s.unknown.AddSpan(shardedTotalsSpan)
		}
		if changed := command.GetSetTenantState(); changed.GetState() == wire.TenantState_TENANT_STATE_PURGED {
			s.unknown.AddSpan(getRecordSpan(kindRequestTotals, changed.TenantId))
		}
	}
	return nil
}

func getRecordSpan(kind byte, id uint64) *wire.Span {
	return &wire.Span{Start: makeKey(kind, id), End: append(makeKey(kind, id), 0)}
}

// getWrittenSpan bounds the records, besides the header, the results, the sharded totals and a purged tenant's totals,
// that command may change.
func (s *Salvager) getWrittenSpan(command *Command) *wire.Span {
	switch kind := command.Kind.(type) {
	case *Command_AdvanceEpoch, *Command_PublishFloor, *Command_UpdateSettings, *Command_CheckHistory, *Command_ConfirmHistory,
		*Command_SupersedeEpoch, *Command_UpdateGateways, *Command_SetTokenSecret:
		return getRecordSpan(kindHeader, 0)
	case *Command_RegisterNode, *Command_SetNodeState, *Command_UpdateNodes:
		return salvage.GetKindSpan(kindNode, kindNode)
	case *Command_SetVoters, *Command_SettleGroup, *Command_SetPreferredLeader:
		return salvage.GetKindSpan(kindGroup, kindGroup)
	case *Command_SetMembers, *Command_ReportDone, *Command_MarkDamaged:
		return salvage.GetKindSpan(kindPlacementGroup, kindProgress)
	case *Command_UpdateTenant:
		return getRecordSpan(kindTenant, kind.UpdateTenant.TenantId)
	case *Command_SetTenantState:
		return getRecordSpan(kindTenant, kind.SetTenantState.TenantId)
	case *Command_AddToken:
		return getTokenSpan(kind.AddToken.TenantId)
	case *Command_RevokeToken:
		return getTokenSpan(kind.RevokeToken.TenantId)
	case *Command_CreateTenant:
		// An unreadable tenant may have had the name, so the replay does not prove the creation.
		if created := s.applied.Tenants.FindByName(kind.CreateTenant.Name); s.hasMap && created != nil {
			return getRecordSpan(kindTenant, created.Id)
		}
		return tenantSpan
	case *Command_AddRequestCounts:
		return totalsSpan
	case *Command_Initialize, *Command_RecordLoss:
		return &wire.Span{Start: []byte{kindHeader}}
	}
	return salvage.GetKindSpan(kindHeader, kindMoves)
}

func getTokenSpan(tenantID uint64) *wire.Span {
	if tenantID == 0 {
		return getRecordSpan(kindHeader, 0)
	}
	return getRecordSpan(kindTenant, tenantID)
}

// CompleteState implements salvage.Machine. It can do without tenants, totals and results, and without progress, which reconciliation restores.
func (s *Salvager) CompleteState() (losses []string, err error) {
	spans := s.unknown.GetSpans()
	if !s.hasMap && s.lacksMapRecord() {
		return nil, fmt.Errorf("the cluster map is incomplete: no replica holds the database keys %v", spans)
	}
	if err := s.resetUnknownProgress(); err != nil {
		return nil, err
	}
	if s.hasResetProgress && s.lacksMapRecord() {
		losses = append(losses, "the progress of placement groups is unreadable: the latest changes of the cluster map may be lost")
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	for _, tenant := range s.applied.Tenants.BuildDelta(0).Tenants {
		if key := makeKey(kindTenant, tenant.Id); s.unknown.Contains(key) {
			// Without its record, the tenant's keys would be unreachable.
			tenant = tenant.CloneVT()
			tenant.Tokens = nil
			if tenant.State == wire.TenantState_TENANT_STATE_DELETED {
				tenant.DeletedAtMs = s.applied.Header.ClockMs // It may have been restored, so its retention starts again.
			}
			_ = batch.Set(key, mustMarshal(tenant), nil) // Only an indexed batch fails.
			losses = append(losses, fmt.Sprintf("tenant %s has only an outdated record; it keeps that state and has no tokens", tenant.Name))
		}
	}
	for _, span := range spans.Clip(tenantSpan) {
		losses = append(losses, fmt.Sprintf("no replica can read the tenants from database key %x up to %x", span.Start, span.End))
	}
	if spans.Overlaps(totalsSpan) || spans.Overlaps(shardedTotalsSpan) {
		losses = append(losses, "request totals are unreadable: those of some tenants may restart at 0, or count a report twice")
	}
	if spans.Overlaps(resultSpan) {
		losses = append(losses, "results of admin requests are unreadable: a change that was repeated may take effect again")
	}
	return losses, batch.Commit(pebble.NoSync)
}
