package state

import (
	"bytes"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// listStoredSpans returns the spans whose heads the group owns, imports or removes.
func listStoredSpans(ownership *wire.Ownership) keyspan.Set {
	stored := keyspan.Set(ownership.Spans).Union(ownership.Recovery.GetDiscardedSpans())
	if hasUnownedHeads(ownership.Move) {
		stored = stored.Add(ownership.Move.Span)
	}
	return stored
}

// listUnownedSpans covers the heads that the group stores without owning them. Only a recovery leaves stray ones.
func (s *Summary) listUnownedSpans() keyspan.Set {
	if s.Ownership.Recovery != nil {
		return s.GetOwnedSpans().Complement()
	}
	return listStoredSpans(s.Ownership).Subtract(s.Ownership.Spans)
}

// FindStrayHeads returns the extent of the heads in each part of spans that is outside listStoredSpans.
func (s *Snapshot) FindStrayHeads(spans []*wire.Span) (found []*wire.Span, err error) {
	unrecorded := listStoredSpans(s.Ownership).Complement()
	for _, span := range spans {
		for _, part := range unrecorded.Clip(span) {
			bounds := store.GetHeadBounds(part)
			s.Iterator.SetBounds(bounds.Lower, bounds.Upper)
			if s.Iterator.First() {
				if first := bytes.Clone(s.Iterator.Key()[1:]); s.Iterator.Last() {
					found = append(found, &wire.Span{Start: first, End: append(bytes.Clone(s.Iterator.Key()[1:]), 0)})
				}
			}
			if err := s.Iterator.Error(); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}
