package rangemove

import (
	"bytes"
	"context"
	"fmt"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// An atomic write is one command of one group. So a tenant with atomic writes moves only as a whole, and the planner
// gathers one that has several ranges. Safety does not depend on this: apply checks the ownership of every key.

// findDividedTenant returns the span of the tenant with atomic writes that boundary would divide, or nil.
func (m *Mover) findDividedTenant(boundary []byte) *wire.Span {
	if len(boundary) <= wire.TenantIDSize || m.options.HasAtomicWrites == nil {
		return nil
	}
	if tenantID, _ := wire.SplitIndexKey(boundary); m.options.HasAtomicWrites(tenantID) {
		return keyspan.ForTenant(tenantID)
	}
	return nil
}

// checkUndivided follows a read of the move state, so that it sees every tenant whose gathering has finished.
func (m *Mover) checkUndivided(span *wire.Span) error {
	for _, boundary := range [][]byte{span.Start, span.End} {
		if m.findDividedTenant(boundary) != nil {
			tenantID, key := wire.SplitIndexKey(boundary)
			return fmt.Errorf("%w: the boundary %.100q would divide tenant %016x, which has atomic writes; move all of its keys", ErrInvalidMove, key, tenantID)
		}
	}
	return nil
}

// planGathering returns a divided tenant with atomic writes, or nil, and the group of its first key. No step of the
// gathering changes that group.
func (m *Mover) planGathering() (*wire.Span, uint32) {
	current := m.options.Maps.Get()
	for _, route := range current.Routes {
		if span := m.findDividedTenant(route.Start); span != nil && len(current.ListSpanGroups(span)) > 1 {
			return span, current.FindIndexGroup(span.Start)
		}
	}
	return nil, 0
}

// suggestUndividedSpan is Groups.SuggestSpan without the parts of tenants with atomic writes. The counts of a
// trimmed suggestion are too high, which at worst makes one move of few keys.
func (m *Mover) suggestUndividedSpan(ctx context.Context, request *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error) {
	for {
		suggestion, err := m.options.Groups.SuggestSpan(ctx, request)
		span := suggestion.GetSpan()
		if span == nil {
			return suggestion, err
		}
		if first := m.findDividedTenant(span.Start); first != nil {
			span.Start = first.End
		}
		last := m.findDividedTenant(span.End)
		if last != nil {
			span.End = last.Start
		}
		switch {
		case len(span.End) == 0 || bytes.Compare(span.Start, span.End) < 0:
			return suggestion, nil
		case last == nil || request.LoadShare > 0:
			return &wire.SuggestSpanResponse{}, nil
		}
		// The tenant is too large for this move, and must not hide the keys after it.
		request = request.CloneVT()
		request.Bounds = &wire.Span{Start: last.End}
	}
}
