package salvage

import (
	"context"
	"errors"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// KeyCollector is a Machine that names lost keys from sources that cannot supply their values.
// The Collect methods follow the replay, and must not retain their arguments.
type KeyCollector interface {
	// GetHiddenRecordSpan returns the records that name a key.
	GetHiddenRecordSpan() *wire.Span
	CollectEntryKeys(data []byte)
	CollectRecordKey(databaseKey []byte)
}

// collectUnusedKeys passes the entries of tree outside log, and the records of the skipped stores, to a KeyCollector.
func (s *partialState) collectUnusedKeys(ctx context.Context, tree *logTree, log protocol.Log, stores []*Store) error {
	collector, isCollector := s.machine.(KeyCollector)
	if !isCollector || !s.unknown.GetSpans().Overlaps(collector.GetHiddenRecordSpan()) {
		return nil
	}
	for position, link := range tree.links {
		if !log.Contains(position) && consensus.IsProposal(link.entry) {
			collector.CollectEntryKeys(link.entry.GetData())
		}
	}
	span := collector.GetHiddenRecordSpan()
	for _, store := range stores {
		if store.SkipReason == "" {
			continue
		}
		for current, err := range scanReadable(store.tables, true) {
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			if current.kind == kindValue && keyspan.Contains(span, current.key) {
				collector.CollectRecordKey(current.key)
			}
		}
	}
	return nil
}
