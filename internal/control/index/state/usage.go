package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Usage counts heads, including expired ones, and history records. Its arithmetic wraps, so it can hold a negative difference.
type Usage struct{ KeyCount, ValueBytes, AttributeBytes, HistoryCount, HistoryBytes uint64 }

func (u Usage) add(other Usage) Usage {
	return Usage{
		u.KeyCount + other.KeyCount, u.ValueBytes + other.ValueBytes, u.AttributeBytes + other.AttributeBytes,
		u.HistoryCount + other.HistoryCount, u.HistoryBytes + other.HistoryBytes,
	}
}

func (u Usage) subtract(other Usage) Usage {
	return Usage{
		u.KeyCount - other.KeyCount, u.ValueBytes - other.ValueBytes, u.AttributeBytes - other.AttributeBytes,
		u.HistoryCount - other.HistoryCount, u.HistoryBytes - other.HistoryBytes,
	}
}

// GetHeadUsage returns what head counts toward its tenant's usage.
func GetHeadUsage(head store.HeadSummary) Usage {
	if !head.Exists() {
		return Usage{}
	}
	return Usage{KeyCount: 1, ValueBytes: uint64(head.Size), AttributeBytes: uint64(head.AttributeBytes)}
}

// boundaryUsage belongs to the tenant at one boundary of a move's span. Only these two tenants can have
// both owned and unowned heads in a group.
type boundaryUsage struct {
	stored Usage
	// unownedChange is a running sum from an arbitrary origin.
	unownedChange Usage
}

// unownedOrigin plus boundaryUsage.unownedChange is the usage of the unowned heads. One scan finds it for a whole move.
type unownedOrigin struct {
	generation, moveNumber uint64
	usage                  Usage
}

// ErrScanRequired asks the caller to repeat MeasureUsage with canScan.
var ErrScanRequired = errors.New("the usage of a moving span requires a scan")

func listBoundaries(span *wire.Span) [2][]byte { return [2][]byte{span.GetStart(), span.GetEnd()} }

// findBoundary returns the index of the first boundary of span that is in the tenant of key, or -1.
func findBoundary(span *wire.Span, key []byte) int {
	boundaries := listBoundaries(span)
	return slices.IndexFunc(boundaries[:], func(boundary []byte) bool { return bytes.HasPrefix(boundary, key[:wire.TenantIDSize]) })
}

// hasUnownedHeads reports whether the group may store heads of the move's span without owning it.
func hasUnownedHeads(move *wire.MoveProgress) bool {
	return !IsSettled(move) && !IsServingExports(move)
}

func (m *Machine) recordUsageChange(key []byte, change Usage) {
	m.Tenants.addUsage(store.GetTenantID(key), change)
	if move := m.next.Ownership.Move; hasUnownedHeads(move) && keyspan.Contains(move.Span, key) {
		if index := findBoundary(move.Span, key); index >= 0 {
			m.next.boundaries[index].unownedChange = m.next.boundaries[index].unownedChange.add(change)
		}
	}
}

// updateBoundaries copies two rows of the tenant table into the next state, where they agree with its other fields.
func (m *Machine) updateBoundaries() {
	if move := m.next.Ownership.Move; hasUnownedHeads(move) {
		for index, boundary := range listBoundaries(move.Span) {
			if len(boundary) >= wire.TenantIDSize {
				m.next.boundaries[index].stored = m.Tenants.GetUsage(store.GetTenantID(boundary))
			}
		}
	}
}

// MeasureUsage returns the usage of the tenants' owned keys.
func (m *Machine) MeasureUsage(read *Snapshot, tenantIDs []uint64, canScan bool) (*wire.GetUsageResponse, error) {
	requested := &wire.Span{Start: keyspan.ForTenant(slices.Min(tenantIDs)).Start, End: keyspan.ForTenant(slices.Max(tenantIDs)).End}
	response := &wire.GetUsageResponse{OwnedSpans: read.GetOwnedSpans().Clip(requested)}
	for _, tenantID := range tenantIDs {
		owned, err := m.getOwnedUsage(read, tenantID, canScan)
		if err != nil {
			return nil, err
		}
		response.KeyCounts, response.ValueBytes = append(response.KeyCounts, owned.KeyCount), append(response.ValueBytes, owned.ValueBytes)
		response.AttributeBytes = append(response.AttributeBytes, owned.AttributeBytes)
		if owned.HistoryCount > 0 {
			response.HistoryUsages = append(response.HistoryUsages, &wire.HistoryUsage{TenantId: tenantID, ChargedBytes: owned.HistoryBytes})
		}
	}
	// The tenant table is newer than read. It agrees with read's spans unless an import or a purge has begun since.
	// A leader publishes the start of either before its first change, but a follower can apply both in one batch.
	before, after := read.Ownership.Move, m.GetSummary()
	if after.generation != read.generation || after.store == nil || !isSamePhase(before, after.Ownership.Move) {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the group changed its ownership while it measured usage")
	}
	return response, nil
}

func isSamePhase(a, b *wire.MoveProgress) bool {
	return a.GetNumber() == b.GetNumber() && a.GetPhase() == b.GetPhase()
}

func (m *Machine) getOwnedUsage(read *Snapshot, tenantID uint64, canScan bool) (Usage, error) {
	move, tenantSpan := read.Ownership.Move, keyspan.ForTenant(tenantID)
	if !hasUnownedHeads(move) || !keyspan.Overlaps(move.Span, tenantSpan) {
		return m.Tenants.GetUsage(tenantID), nil
	}
	if len(read.GetOwnedSpans().Clip(tenantSpan)) == 0 {
		return Usage{}, nil
	}
	index := findBoundary(move.Span, tenantSpan.Start)
	if index < 0 { // A boundary that is shorter than a tenant id divides tenantSpan only after its last key.
		if keyspan.Contains(move.Span, tenantSpan.Start) {
			return Usage{}, nil
		}
		return m.Tenants.GetUsage(tenantID), nil
	}
	boundary, origin := read.boundaries[index], m.unownedOrigins[index].Load()
	if origin == nil || origin.generation != read.generation || origin.moveNumber != move.Number {
		if !canScan {
			return Usage{}, ErrScanRequired
		}
		unowned, err := read.scanUsage(keyspan.Intersect(move.Span, tenantSpan))
		if err != nil {
			return Usage{}, err
		}
		origin = &unownedOrigin{read.generation, move.Number, unowned.subtract(boundary.unownedChange)}
		m.unownedOrigins[index].Store(origin)
	}
	return boundary.stored.subtract(origin.usage.add(boundary.unownedChange)), nil
}

func (s *Snapshot) scanUsage(span *wire.Span) (total Usage, err error) {
	err = s.scanHeads(store.GetHeadBounds(span), func(_, head []byte) bool {
		total = total.add(GetHeadUsage(store.ParseHeadSummary(head)))
		s.Work.CountStep()
		return true
	})
	return total, errors.Join(err, s.scanRecords(store.GetHistoryBounds(span), func(id store.ChangeID, replaced store.HeadSummary) bool {
		total = total.add(getHistoryUsage(id.Key, replaced))
		return true
	}))
}
