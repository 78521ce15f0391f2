package root

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

const formatVersion = 1

// A database key is one of these kinds, followed by a big-endian 8-byte id or index.
const (
	kindHeader byte = iota + consensus.ReservedKeyPrefix + 1
	kindNode
	kindGroup
	kindPlacementGroup
	kindProgress
	kindRoutes
	kindMoves
	kindTenant
	kindRequestTotals
	kindLastReport
	kindRequestResult
	kindRecentTotals
	kindTotalsCheckpoint
	kindLimit
)

// Machine is the consensus.StateMachine of the root group. It answers all reads from memory. The
// result of an entry is an []error with one element per command.
type Machine struct {
	applied   *State
	published atomic.Pointer[State]
	onChange  func(*State)
}

// NewMachine returns a machine that calls onChange, which must not block, with each state that it publishes.
func NewMachine(onChange func(*State)) *Machine {
	machine := &Machine{applied: NewState(), onChange: onChange}
	machine.published.Store(machine.applied)
	return machine
}

// GetState returns the state after the last commit.
func (m *Machine) GetState() *State { return m.published.Load() }

// Apply implements consensus.StateMachine.
func (m *Machine) Apply(batch *pebble.Batch, logEntry consensus.Entry) (any, error) {
	entry, err := decodeEntry(logEntry)
	if err != nil {
		return nil, err
	}
	t, results := m.applied.execute(entry)
	m.applied = t.State
	return results, t.writeChanges(batch)
}

// decodeEntry fails on anything that a later release has added.
func decodeEntry(logged consensus.Entry) (*Entry, error) {
	entry := &Entry{}
	err := wire.DecodeKnown(entry, logged.Data)
	if err = cmp.Or(err, release.CheckEntryFeatureLevel(entry.FeatureLevel)); err != nil {
		return nil, fmt.Errorf("decode root entry %d: %w", logged.Index, err)
	}
	return entry, nil
}

// Commit implements consensus.StateMachine.
func (m *Machine) Commit(commitBatch func() error) error {
	err := commitBatch()
	if err == nil {
		m.publish()
	}
	return err
}

// Restore implements consensus.StateMachine.
func (m *Machine) Restore(store *consensus.Store) error {
	state, err := readState(store.DB)
	if err != nil {
		return fmt.Errorf("restore the root group: %w", err)
	}
	m.applied = state
	m.publish()
	return nil
}

// ListCheckedKinds implements consensus.StateMachine.
func (m *Machine) ListCheckedKinds() (kinds []byte) {
	for kind := kindHeader; kind < kindLimit; kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

// Close implements consensus.StateMachine.
func (m *Machine) Close() {}

func (m *Machine) publish() {
	m.published.Store(m.applied)
	m.onChange(m.applied)
}

func makeKey(kind byte, id uint64) []byte { return binary.BigEndian.AppendUint64([]byte{kind}, id) }

func (t *transaction) writeChanges(batch *pebble.Batch) (err error) {
	write := func(kind byte, id uint64, record interface{ MarshalVT() ([]byte, error) }) {
		value, marshalErr := record.MarshalVT()
		err = errors.Join(err, marshalErr, batch.Set(makeKey(kind, id), value, nil))
	}
	write(kindHeader, 0, t.Header)
	if t.Map != t.previous.Map {
		delta := t.Map.BuildDelta(t.previous.Map.Epoch)
		for _, node := range delta.Nodes {
			write(kindNode, uint64(node.Id), node)
		}
		for _, group := range delta.Groups {
			write(kindGroup, uint64(group.Id), group)
		}
		// After a doubling every index is written again, so no parent's record remains.
		for _, group := range delta.PlacementGroups {
			index, _ := t.ResolvePrefix(group.Prefix)
			write(kindPlacementGroup, uint64(index), group)
		}
		if len(delta.Routes) > 0 {
			write(kindRoutes, 0, &wire.MapDelta{Routes: delta.Routes, RoutesEpoch: delta.RoutesEpoch})
		}
	}
	for _, index := range t.changedProgress {
		write(kindProgress, uint64(index), t.Progress[index])
	}
	if t.Moves != t.previous.Moves {
		write(kindMoves, 0, t.Moves)
	}
	for _, row := range t.changedTotals {
		write(kindRequestTotals, row.TenantID, metering.EncodeRows(row))
	}
	if records := t.totalsRecords; records != nil {
		shardIndex := records.recent.Sequence % totalsShardCount
		write(kindRecentTotals, shardIndex, records.recent)
		if records.checkpoint != nil {
			write(kindTotalsCheckpoint, shardIndex, records.checkpoint)
		}
	}
	for _, report := range t.addedReports {
		write(kindLastReport, uint64(report.NodeId), report)
	}
	for _, result := range t.addedResults {
		write(kindRequestResult, result.RequestId, result)
	}
	for _, requestID := range t.expiredRequestIDs {
		err = errors.Join(err, batch.Delete(makeKey(kindRequestResult, requestID), nil))
	}
	for _, tenant := range t.changedTenants {
		if tenant.State == wire.TenantState_TENANT_STATE_PURGED {
			err = errors.Join(err, batch.Delete(makeKey(kindTenant, tenant.Id), nil), batch.Delete(makeKey(kindRequestTotals, tenant.Id), nil))
		} else {
			write(kindTenant, tenant.Id, tenant)
		}
	}
	return err
}

// stateReader collects the records of a database in key order.
type stateReader struct {
	state        *State
	delta        wire.MapDelta
	tenants      []*wire.Tenant
	results      []*RequestResult
	totals       []*wire.RequestCounts
	recentTotals []*RecentTotals
}

func readState(database *pebble.DB) (*State, error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{kindHeader}})
	if err != nil {
		return nil, err
	}
	reader := &stateReader{state: NewState()}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = reader.readRecord(iterator.Key()[0], iterator.Value())
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, err
	}
	state, header, delta := reader.state, reader.state.Header, &reader.delta
	delta.Epoch, delta.EpochFloor, delta.PrefixLength, delta.Settings = header.Epoch, header.EpochFloor, header.PrefixLength, header.Settings
	delta.History = header.History
	slices.SortFunc(reader.tenants, compareTenants)
	state.Tenants.merge(header, 0, reader.tenants)
	state.Results.restoreResults(reader.results)
	if err := state.Requests.totals.restoreRecords(reader.totals, reader.recentTotals, state.Tenants); err != nil {
		return nil, err
	}
	state.Map, err = state.Map.Apply(delta)
	return state, err
}

func (r *stateReader) readRecord(kind byte, value []byte) error {
	switch kind {
	case kindHeader:
		err := wire.DecodeKnown(r.state.Header, value)
		if version := r.state.Header.FormatVersion; version > formatVersion {
			return fmt.Errorf("state has format version %d; this release reads version %d", version, formatVersion)
		}
		return err
	case kindNode:
		return appendRecord(&r.delta.Nodes, value)
	case kindGroup:
		return appendRecord(&r.delta.Groups, value)
	case kindPlacementGroup:
		return appendRecord(&r.delta.PlacementGroups, value)
	case kindProgress:
		return appendRecord(&r.state.Progress, value)
	case kindRoutes:
		return wire.DecodeKnown(&r.delta, value)
	case kindMoves:
		return wire.DecodeKnown(r.state.Moves, value)
	case kindTenant:
		return appendRecord(&r.tenants, value)
	case kindRequestTotals, kindTotalsCheckpoint:
		return appendRecord(&r.totals, value)
	case kindLastReport:
		return r.state.Requests.restoreLastReport(value)
	case kindRequestResult:
		return appendRecord(&r.results, value)
	case kindRecentTotals:
		return appendRecord(&r.recentTotals, value)
	}
	return release.NewUnknownError("state has a record of kind %d", kind)
}

func appendRecord[T any, P interface {
	*T
	wire.Decodable
}](records *[]P, value []byte) error {
	record := P(new(T))
	*records = append(*records, record)
	return wire.DecodeKnown(record, value)
}
