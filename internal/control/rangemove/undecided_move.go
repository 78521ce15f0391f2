package rangemove

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// decideImports stops the repair until an operator has chosen between an imported copy and a source whose salvage has
// lost the outcome of the move. A source that canceled may have newer values, and one that released may have purged keys.
//
// Both groups keep their heads meanwhile, because only an assignment discards any.
func (d *driver) decideImports(ctx context.Context, claims []*claim, adoption *moveRequest) error {
	for _, target := range claims {
		for _, source := range claims {
			span := target.Progress.GetSpan()
			if !target.hasImported() || target.isMoveCanceled || !source.hasUnknownMove() || !keyspan.Set(source.Spans).Overlaps(span) {
				continue
			}
			isChosen := adoption != nil && keyspan.Set{adoption.span}.Covers(span) && keyspan.Set(d.record.UnownedSpans).Covers(span)
			if isChosen && (adoption.groupID == source.groupID || adoption.groupID == target.groupID) {
				target.isMoveCanceled = adoption.groupID == source.groupID
				continue
			}
			spans := []*wire.Span{span}
			d.record.UnownedSpans = spans
			d.record.StrayHeads = []*wire.StrayHeads{{GroupId: source.groupID, Spans: spans}, {GroupId: target.groupID, Spans: spans}}
			return errors.Join(d.saveEdit(ctx, nil, nil), fmt.Errorf("the salvage of group %d has lost whether the keys from %x to %x "+
				"moved to group %d; one of the two must adopt all of them", source.groupID, span.Start, span.End, target.groupID))
		}
	}
	return nil
}

// hasUnknownMove reports a group that was salvaged without its ownership record. No move has the number 0.
func (c *claim) hasUnknownMove() bool {
	return c.Progress.GetNumber() == 0 && c.Progress.GetPhase() == wire.MovePhase_MOVE_PHASE_CANCELED
}
