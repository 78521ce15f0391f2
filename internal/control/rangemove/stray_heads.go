package rangemove

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// assignUnowned assigns the spans that no group claims, and returns those that wait for an operator.
func (d *driver) assignUnowned(ctx context.Context, claims []*claim, unowned keyspan.Set, adoption *moveRequest) (remaining keyspan.Set, err error) {
	if len(unowned) == 0 {
		return nil, nil
	}
	var adopted keyspan.Set
	if adoption != nil {
		// The operator has accepted the loss of only those keys that an earlier attempt reported.
		adopted = keyspan.Set(d.record.UnownedSpans).Clip(adoption.span).Subtract(unowned.Complement())
	}
	if err := d.findStrayHeads(ctx, claims, unowned); err != nil {
		return nil, err
	}
	remaining = unowned.Subtract(d.returnErasedSpans(claims, unowned))
	adopted = adopted.Subtract(remaining.Complement())
	if len(adopted) == 0 {
		return remaining, nil
	}
	return remaining.Subtract(adopted), assignAdopted(claims, adopted, adoption.groupID)
}

// returnErasedSpans assigns to a group whose ownership was erased the spans in which it stores heads, and returns them.
// If that group owns another span, or a second group has stray heads too, the heads may be outdated.
func (d *driver) returnErasedSpans(claims []*claim, unowned keyspan.Set) keyspan.Set {
	holders := slices.DeleteFunc(slices.Clone(claims), func(group *claim) bool { return len(group.strayHeads) == 0 })
	if len(holders) != 1 || len(holders[0].Spans)+len(holders[0].assigned) > 0 {
		return nil
	}
	group := holders[0]
	group.assigned = slices.DeleteFunc(slices.Clone(unowned), func(span *wire.Span) bool { return !group.strayHeads.Overlaps(span) })
	group.Spans = group.assigned // They need no handover, whose time could expire their keys.
	d.options.Logger.Warn("returning ranges to the group that stores their keys", "group_id", group.groupID, "span_count", len(group.assigned))
	return group.assigned
}

func (d *driver) findStrayHeads(ctx context.Context, claims []*claim, spans keyspan.Set) error {
	return pace.CallAll(ctx, d.options.Clock, straySearchTimeout, claims, func(ctx context.Context, group *claim) error {
		found, err := d.options.Groups.FindStrayHeads(ctx, &wire.FindStrayHeadsRequest{GroupId: group.groupID, Spans: spans})
		if err != nil {
			return fmt.Errorf("search group %d for keys without an owner: %w", group.groupID, err)
		}
		group.strayHeads = found.Spans
		return nil
	})
}

// assignAdopted gives a span with stray heads only to one of the groups that have such heads.
func assignAdopted(claims []*claim, adopted keyspan.Set, groupID uint32) error {
	position := slices.IndexFunc(claims, func(group *claim) bool { return group.groupID == groupID })
	if position < 0 {
		return fmt.Errorf("%w: group %d is no index group", ErrInvalidMove, groupID)
	}
	adopter := claims[position]
	for _, span := range adopted {
		for _, group := range claims {
			if group.strayHeads.Overlaps(span) && len(adopter.strayHeads) == 0 {
				return fmt.Errorf("%w: group %d stores keys from %x to %x, and group %d has none", ErrInvalidMove, group.groupID, span.Start, span.End, groupID)
			}
		}
	}
	adopter.assigned = adopter.assigned.Union(adopted)
	return nil
}

// listStrayHeads returns what the groups store of unowned.
func listStrayHeads(claims []*claim, unowned keyspan.Set) (strayHeads []*wire.StrayHeads) {
	for _, group := range claims {
		if spans := group.strayHeads.Subtract(unowned.Complement()); len(spans) > 0 {
			strayHeads = append(strayHeads, &wire.StrayHeads{GroupId: group.groupID, Spans: spans})
		}
	}
	return strayHeads
}

// restoreStrayHeads moves to groupID the parts of span in which it stores heads while other groups own them. Its keys
// return, except where the owner has a value. So do those that were deleted there, which the operator must accept.
func (m *Mover) restoreStrayHeads(ctx context.Context, span *wire.Span, groupID uint32) error {
	searchCtx, cancel := m.options.Clock.WithTimeout(ctx, straySearchTimeout)
	defer cancel()
	found, err := m.options.Groups.FindStrayHeads(searchCtx, &wire.FindStrayHeadsRequest{GroupId: groupID, Spans: []*wire.Span{span}})
	if err != nil {
		return err
	}
	if len(found.GetSpans()) == 0 {
		return fmt.Errorf("%w: accept_loss is set, but no key from %x to %x is known to lack an owner", ErrInvalidMove, span.Start, span.End)
	}
	for _, part := range found.Spans {
		if err := m.MoveSpans(ctx, Goal{part, groupID, true}); err != nil {
			return err
		}
	}
	return nil
}
