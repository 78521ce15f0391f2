package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
	"github.com/corvane/certkv/internal/control/index/store"
)

// GetHiddenRecordSpan returns the records that name a key, which CompleteState uses even if they may be outdated.
func (s *Salvager) GetHiddenRecordSpan() *wire.Span {
	return salvage.GetKindSpan(store.HeadPrefix, store.ReferencePrefix)
}

func (s *Salvager) invalidateHead(key []byte) {
	s.unknown.AddKey(store.AppendHeadKey(nil, key))
	s.unreplayedKeys[string(key)] = true
}

// removeUnknownHeads names the keys from the log, from full references and from older heads, which other blocks hold.
func (s *Salvager) removeUnknownHeads(counts keyCounts) (losses []string, err error) {
	for _, span := range s.unknown.GetSpans().Clip(headSpan) {
		losses = append(losses, fmt.Sprintf("no replica can read the keys from %s up to %s",
			describeBoundary(span.Start[1:], "the first"), describeBoundary(span.End[1:], "the last")))
	}
	unreported := maps.Clone(s.unreplayedKeys)
	maps.DeleteFunc(unreported, func(key string, _ bool) bool { return !s.isHeadUnknown([]byte(key)) })
	if len(unreported) > 0 {
		losses = append(losses, fmt.Sprintf("no replica holds the outcome of the last writes to %d keys", len(unreported)))
	}
	maps.Copy(unreported, s.collectedKeys)
	reportKey := func(key, hash []byte) {
		s.reportLostKey(key, hash)
		counts.getTenant(store.GetTenantID(key)).namedCount++
		delete(unreported, string(key))
	}
	referenceErr := s.reportHeadlessReferences(reportKey)
	olderCount, err := s.resolveOlderHeads(reportKey, func(key []byte) { delete(unreported, string(key)) })
	for _, key := range slices.Sorted(maps.Keys(unreported)) {
		reportKey([]byte(key), nil)
	}
	if olderCount > 0 && s.KeepsOlderHeads {
		losses = append(losses, fmt.Sprintf("%d keys of these ranges keep their last readable value: older values and deleted keys may return", olderCount))
	} else if olderCount > 0 {
		losses = append(losses, fmt.Sprintf("%d of the lost keys have a readable value that may be outdated; --accept-rollback keeps those", olderCount))
	}
	return losses, errors.Join(referenceErr, err)
}

func (s *Salvager) reportHeadlessReferences(reportKey func(key, hash []byte)) error {
	return s.scanPrefixes([]byte{store.ReferencePrefix}, func(reference, size []byte) error {
		key := reference[store.ReferenceKeyOffset:]
		headKey := store.AppendHeadKey(nil, key)
		if !s.unknown.Contains(headKey) {
			return nil
		}
		_, closer, err := s.next.store.DB.Get(headKey)
		if errors.Is(err, pebble.ErrNotFound) {
			hash := reference[1:store.ReferenceKeyOffset]
			if s.next.HasFeatureLevel(release.FeatureLevel3) && (len(size) != 4 || binary.BigEndian.Uint32(size) <= body.MaxChosenSize) {
				hash = nil // The storage id may have a chosen prefix.
			}
			reportKey(key, hash)
			return nil
		} else if err != nil {
			return err
		}
		return closer.Close()
	})
}

// resolveOlderHeads keeps or removes each stored head that is unknown, and counts those that no known entry replaces.
func (s *Salvager) resolveOlderHeads(reportKey func(key, hash []byte), keepKey func(key []byte)) (olderCount int, err error) {
	err = s.scanPrefixes([]byte{store.HeadPrefix}, func(headKey, record []byte) error {
		if !s.unknown.Contains(headKey) {
			return nil
		}
		if !s.unreplayedKeys[string(headKey[1:])] {
			if olderCount++; s.KeepsOlderHeads {
				keepKey(headKey[1:])
				return nil
			}
		}
		reportKey(headKey[1:], s.codec.Summarize(headKey[1:], record).Hash)
		return s.next.store.DB.Delete(headKey, pebble.NoSync)
	})
	return olderCount, err
}

func describeBoundary(indexKey []byte, nameIfEmpty string) string {
	if len(indexKey) == 0 {
		return nameIfEmpty
	}
	split := min(len(indexKey), wire.TenantIDSize)
	return fmt.Sprintf("%q of tenant id %x", indexKey[split:], indexKey[:split])
}
