package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// checkHistory returns the time since which the group has every change in span, which is inside one tenant. Unless asOfMs
// is 0, it requires that group time has passed it, so that no later entry changes the answer.
func (s *Snapshot) checkHistory(span *wire.Span, asOfMs int64, clock clocks.Reading) (completeSinceMs int64, _ *wire.HistoryRefusal, _ error) {
	history, err := s.readHistory(store.GetTenantID(span.Start))
	ranges := getRanges(history).clipRanges(keyspan.Set{span})
	if err != nil || !ranges.listSpans().Covers(span) {
		return 0, &wire.HistoryRefusal{}, err
	}
	completeSinceMs = getPeriodStartMs(history, max(s.TimeMs, clock.NowMs))
	for _, current := range ranges {
		completeSinceMs = max(completeSinceMs, current.CompleteSinceMs)
	}
	switch uncertain := findUncertainInterval(history, span, asOfMs); {
	case asOfMs == 0:
	case asOfMs < completeSinceMs:
		return 0, &wire.HistoryRefusal{CompleteSinceMs: completeSinceMs}, nil
	case asOfMs >= max(s.TimeMs, clock.NowMs):
		return 0, &wire.HistoryRefusal{LatestTimeMs: max(s.TimeMs, clock.LatestMs)}, nil
	case asOfMs >= s.TimeMs:
		return 0, nil, ErrKeyIsDue
	case uncertain != nil:
		return 0, &wire.HistoryRefusal{UncertainSinceMs: uncertain.StartMs, CompleteSinceMs: uncertain.EndMs}, nil
	}
	return completeSinceMs, nil, nil
}

// ReadHistory fails with ErrKeyIsDue only while group time is before clock.NowMs.
func (s *Snapshot) ReadHistory(request *wire.ReadHistoryRequest, clock clocks.Reading) (response *wire.ReadHistoryResponse, err error) {
	if !s.Owns(request.Key) {
		return &wire.ReadHistoryResponse{Refusal: &wire.HistoryRefusal{IsUnowned: true}}, nil
	}
	response = &wire.ReadHistoryResponse{}
	span := &wire.Span{Start: request.Key, End: append(bytes.Clone(request.Key), 0)}
	if response.CompleteSinceMs, response.Refusal, err = s.checkHistory(span, request.AsOfMs, clock); err != nil || response.Refusal != nil {
		return response, err
	}
	if request.AsOfMs == 0 {
		return response, s.listVersions(request, span, response)
	}
	return response, s.scanPastHeads(span, request.AsOfMs, false, func(_, head []byte) bool {
		response.Head = bytes.Clone(head)
		return false
	})
}

// listVersions walks back from the current head. Each record has the time of one version, and the head of the one before.
func (s *Snapshot) listVersions(request *wire.ReadHistoryRequest, span *wire.Span, response *wire.ReadHistoryResponse) error {
	history, err := s.readHistory(store.GetTenantID(request.Key))
	if err != nil {
		return err
	}
	heads := make([][]byte, 1)
	if err := s.readHeads([][]byte{request.Key}, heads, []int{0}); err != nil {
		return err
	}
	bounds, head := store.GetLaterChangeBounds(request.Key, response.CompleteSinceMs), heads[0]
	isContinued := request.BeforeTimeMs != 0
	if isContinued {
		bounds.Upper = store.AppendHistoryKey(nil, store.ChangeID{Key: request.Key, TimeMs: request.BeforeTimeMs, Version: request.BeforeVersion + 1})
		if request.BeforeTimeMs <= response.CompleteSinceMs {
			return nil // The rest has left the period.
		}
	}
	addVersion := func(version uint64, writtenAtMs int64) bool {
		if response.HasMore = len(response.Versions) >= int(request.Limit); !response.HasMore {
			summary := store.ParseHeadSummary(head)
			response.Versions = append(response.Versions, &wire.KeyVersion{
				Version: version, WrittenAtMs: writtenAtMs, Hash: bytes.Clone(summary.Hash), Size: summary.Size, ExpiresAtMs: summary.ExpiresAtMs,
				LatestWrittenAtMs: findUncertainInterval(history, span, writtenAtMs).GetEndMs(),
			})
		}
		return !response.HasMore
	}
	s.Iterator.SetBounds(bounds.Lower, bounds.Upper)
	for ok := s.Iterator.Last(); ok; ok, isContinued = s.Iterator.Prev(), false {
		if id := store.ParseHistoryKey(s.Iterator.Key()); !isContinued && !addVersion(id.Version, id.TimeMs) {
			return nil
		}
		record, err := s.Iterator.ValueAndErr()
		if err != nil {
			return err
		}
		head = append(head[:0], s.codec.Decode(request.Key, record)...)
	}
	if oldest := store.ParseHeadSummary(head); oldest.Exists() && !isContinued && !store.IsExpired(oldest.ExpiresAtMs, response.CompleteSinceMs) {
		addVersion(oldest.Version, 0)
	}
	return s.Iterator.Error()
}

// scanPastHeads visits, in either order, each key of span that has a head or a record, until visit returns false. head is the
// one at asOfMs, and empty if the key was absent or had expired.
func (s *Snapshot) scanPastHeads(span *wire.Span, asOfMs int64, isReverse bool, visit func(key, head []byte) bool) (err error) {
	heads, headBounds, recordBounds := s.Iterator, store.GetHeadBounds(span), store.GetHistoryBounds(span)
	records, err := heads.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: recordBounds.Lower, UpperBound: recordBounds.Upper}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, heads.Error(), records.Close()) }()
	heads.SetBounds(headBounds.Lower, headBounds.Upper)
	for hasHead, hasRecord := store.SeekFirst(heads, isReverse), store.SeekFirst(records, isReverse); hasHead || hasRecord; {
		var recordedKey, record []byte
		if hasRecord {
			recordedKey = store.ParseHistoryKey(records.Key()).Key
		}
		key := recordedKey
		if hasHead && (!hasRecord || bytes.Compare(heads.Key()[1:], key) < 0 != isReverse) {
			key = heads.Key()[1:]
		}
		isCurrent, laterChanges := hasHead && bytes.Equal(key, heads.Key()[1:]), store.GetLaterChangeBounds(key, asOfMs)
		// A scan in reverse arrives at a key's last record, and any other at its first.
		if hasRecord && bytes.Compare(records.Key(), laterChanges.Lower) < 0 != isReverse {
			hasRecord = records.SeekGE(laterChanges.Lower)
		}
		hasChanged := hasRecord && bytes.Compare(laterChanges.Lower, records.Key()) <= 0 && bytes.Compare(records.Key(), laterChanges.Upper) < 0
		if hasChanged {
			record, err = records.ValueAndErr()
		} else if isCurrent {
			record, err = heads.ValueAndErr()
		}
		head := s.codec.Decode(key, record)
		if store.IsExpired(store.ParseExpiry(head).ExpiresAtMs, asOfMs) {
			head = nil
		}
		if err = cmp.Or(err, heads.Error(), records.Error()); err != nil || !visit(key, head) {
			return err
		}
		if isReverse && bytes.Equal(key, recordedKey) {
			hasRecord = records.SeekLT(store.GetHistoryBounds(&wire.Span{Start: key}).Lower)
		} else if hasChanged {
			hasRecord = records.SeekGE(laterChanges.Upper)
		}
		if isCurrent {
			hasHead = store.SeekNext(heads, isReverse)
		}
	}
	return nil
}

// ScanPastEntries is ScanEntries for a request with as_of_ms. Its slices may read different states, which all give the
// same heads for that time.
func (m *Machine) ScanPastEntries(p *ListPage) error {
	return m.ReadSnapshot(func(s *Snapshot) (err error) {
		rest, finalPosition := p.findRest(&s.Summary)
		span, asOfMs := &wire.Span{Start: rest.start, End: rest.end}, p.request.AsOfMs
		if bytes.Compare(rest.start, rest.end) < 0 {
			_, p.Response.HistoryRefusal, err = s.checkHistory(span, asOfMs, p.Clock)
		}
		if p.IsComplete = p.Response.HistoryRefusal != nil; err != nil || p.IsComplete {
			return err
		}
		var entry wire.ListEntry
		hasStopped, sliceEnd := false, p.scanCount+maxSliceScanCount
		scanErr := s.scanPastHeads(span, asOfMs, p.request.IsReverse, func(key, head []byte) bool {
			switch {
			case p.scanCount == sliceEnd:
				p.stopBefore(key)
				hasStopped, p.IsComplete = true, p.scanCount >= MaxListScanCount
			case len(head) == 0:
				p.scanCount++
			default:
				entry, err = store.AppendListEntry(entry[:0], key, head)
				hasStopped = err != nil || !p.addEntry(entry, asOfMs)
			}
			return !hasStopped
		})
		if !hasStopped {
			p.Response.NextStart, p.IsComplete = finalPosition, true
		}
		return errors.Join(err, scanErr)
	})
}
