package index

import (
	"bytes"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

// usage counts heads, including expired ones. Its arithmetic wraps, so it can hold a negative difference.
type usage struct{ keyCount, valueBytes, attributeBytes uint64 }

func (u usage) add(other usage) usage {
	return usage{u.keyCount + other.keyCount, u.valueBytes + other.valueBytes, u.attributeBytes + other.attributeBytes}
}

func (u usage) subtract(other usage) usage {
	return usage{u.keyCount - other.keyCount, u.valueBytes - other.valueBytes, u.attributeBytes - other.attributeBytes}
}

func getHeadUsage(head identity) usage {
	if !head.exists() {
		return usage{}
	}
	return usage{1, uint64(head.size), uint64(head.attributeBytes)}
}

// boundaryUsage belongs to the tenant at one boundary of a move's span. Only these two tenants can have
// both owned and unowned heads in a group. See journal/quotas.md.
type boundaryUsage struct {
	stored usage
	// unownedChange is a running sum from an arbitrary origin.
	unownedChange usage
}

// unownedOrigin plus boundaryUsage.unownedChange is the usage of the unowned heads. One scan finds it for a whole move.
type unownedOrigin struct {
	generation, moveNumber uint64
	usage                  usage
}

var errScanRequired = errors.New("the usage of a moving span requires a scan")

func listBoundaries(span *wire.Span) [2][]byte { return [2][]byte{span.GetStart(), span.GetEnd()} }

// findBoundary returns the index of the first boundary of span that is in the tenant of key, or -1.
func findBoundary(span *wire.Span, key []byte) int {
	boundaries := listBoundaries(span)
	return slices.IndexFunc(boundaries[:], func(boundary []byte) bool { return bytes.HasPrefix(boundary, key[:wire.TenantIDSize]) })
}

// hasUnownedHeads reports whether the group may store heads of the move's span without owning it.
func hasUnownedHeads(move *wire.MoveProgress) bool {
	return !isSettled(move) && !isServingExports(move)
}

func (m *machine) recordUsageChange(key []byte, previous, next identity) {
	change := getHeadUsage(next).subtract(getHeadUsage(previous))
	m.tenants.addUsage(getTenantID(key), change)
	if move := m.next.ownership.Move; hasUnownedHeads(move) && keyspan.Contains(move.Span, key) {
		if index := findBoundary(move.Span, key); index >= 0 {
			m.next.boundaries[index].unownedChange = m.next.boundaries[index].unownedChange.add(change)
		}
	}
}

// updateBoundaries copies two rows of the tenant table into the next state, where they agree with its other fields.
func (m *machine) updateBoundaries() {
	if move := m.next.ownership.Move; hasUnownedHeads(move) {
		for index, boundary := range listBoundaries(move.Span) {
			if len(boundary) >= wire.TenantIDSize {
				m.next.boundaries[index].stored = m.tenants.getUsage(getTenantID(boundary))
			}
		}
	}
}

// GetUsage serves wire.GetUsage.
func (s *Service) GetUsage(request *wire.GetUsageRequest, reply func(*wire.GetUsageResponse, error)) {
	g, _, err := s.getLedGroup(request.GroupId)
	if err == nil && len(request.TenantIds) == 0 {
		err = rpc.Errorf(rpc.CodeInvalid, "tenant_ids is empty")
	}
	if err != nil {
		reply(nil, err)
		return
	}
	measure := func(canScan bool) func(*snapshot) (*wire.GetUsageResponse, error) {
		return func(read *snapshot) (*wire.GetUsageResponse, error) {
			return g.measureUsage(read, request.TenantIds, canScan)
		}
	}
	serveAfterBarrier(g, s.listWorkers, measure(false), func(response *wire.GetUsageResponse, err error) {
		if errors.Is(err, errScanRequired) {
			serveSnapshot(g, s.scanWorkers, measure(true), reply)
		} else {
			reply(response, err)
		}
	})
}

func (g *group) measureUsage(read *snapshot, tenantIDs []uint64, canScan bool) (*wire.GetUsageResponse, error) {
	requested := &wire.Span{Start: keyspan.ForTenant(slices.Min(tenantIDs)).Start, End: keyspan.ForTenant(slices.Max(tenantIDs)).End}
	response := &wire.GetUsageResponse{OwnedSpans: read.getOwnedSpans().Clip(requested)}
	for _, tenantID := range tenantIDs {
		owned, err := g.getOwnedUsage(read, tenantID, canScan)
		if err != nil {
			return nil, err
		}
		response.KeyCounts, response.ValueBytes = append(response.KeyCounts, owned.keyCount), append(response.ValueBytes, owned.valueBytes)
		response.AttributeBytes = append(response.AttributeBytes, owned.attributeBytes)
	}
	// The tenant table is newer than read. It agrees with read's spans unless an import or a purge has begun since.
	// A leader publishes the start of either before its first change, but a follower can apply both in one batch.
	before, after := read.ownership.Move, g.machine.getState()
	if after.generation != read.generation || after.store == nil || !isSamePhase(before, after.ownership.Move) {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "group %d changed its ownership while it measured usage", g.id)
	}
	_, err := g.checkLeadership()
	return response, err
}

func isSamePhase(a, b *wire.MoveProgress) bool {
	return a.GetNumber() == b.GetNumber() && a.GetPhase() == b.GetPhase()
}

func (g *group) getOwnedUsage(read *snapshot, tenantID uint64, canScan bool) (usage, error) {
	move, tenantSpan := read.ownership.Move, keyspan.ForTenant(tenantID)
	if !hasUnownedHeads(move) || !keyspan.Overlaps(move.Span, tenantSpan) {
		return g.machine.tenants.getUsage(tenantID), nil
	}
	if len(read.getOwnedSpans().Clip(tenantSpan)) == 0 {
		return usage{}, nil
	}
	index := findBoundary(move.Span, tenantSpan.Start)
	boundary, origin := read.boundaries[index], g.unownedOrigins[index].Load()
	if origin == nil || origin.generation != read.generation || origin.moveNumber != move.Number {
		if !canScan {
			return usage{}, errScanRequired
		}
		unowned, err := read.scanUsage(keyspan.Intersect(move.Span, tenantSpan))
		if err != nil {
			return usage{}, err
		}
		origin = &unownedOrigin{read.generation, move.Number, unowned.subtract(boundary.unownedChange)}
		g.unownedOrigins[index].Store(origin)
	}
	return boundary.stored.subtract(origin.usage.add(boundary.unownedChange)), nil
}

func (s *snapshot) scanUsage(span *wire.Span) (total usage, err error) {
	err = s.scan(getHeadBounds(span), func(_, head []byte) bool {
		total = total.add(getHeadUsage(parseIdentity(head)))
		s.work.CountStep()
		return true
	})
	return total, err
}
