package state

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
	"github.com/corvane/certkv/internal/control/index/store"
)

var (
	journalSpan = salvage.GetKindSpan(store.JournalPrefix, store.JournalPrefix)
	headSpan    = salvage.GetKindSpan(store.HeadPrefix, store.HeadPrefix)
	// secondarySpans include the history records, which a salvage drops.
	secondarySpans = keyspan.Set{
		salvage.GetKindSpan(store.ReferencePrefix, store.ExpiryPrefix), salvage.GetKindSpan(store.HintPrefix, store.HistoryAgePrefix),
		salvage.GetKindSpan(store.ElapsedExpiryPrefix, store.ElapsedExpiryPrefix),
	}
	// counterSpans have the records that every entry may read and write, such as the journal and the results.
	counterSpans = keyspan.Set{{Start: []byte{store.JournalPrefix}}}.Remove(headSpan).Subtract(secondarySpans)
)

const placeholderCharacter = "\x00"

// Salvager is the salvage.Machine of an index group.
type Salvager struct {
	*Machine
	// RoutedSpans replace an unreadable record of the ownership.
	RoutedSpans keyspan.Set
	// KeepsOlderHeads lets a key keep its last readable head where an unreadable block may hold a newer one.
	KeepsOlderHeads bool
	// unreplayedKeys may have been changed by an entry whose outcome is unknown.
	unreplayedKeys map[string]bool
	// collectedKeys have an unknown head, and existed at some earlier time.
	collectedKeys map[string]bool
	unknown       *salvage.UnknownKeys
	// isComplete is set while the machine's memory equals that of an undamaged replica, apart from the
	// tenant table, for which hasUsage says the same.
	isComplete, hasUsage bool
	reportLostKey        func(indexKey, hash []byte)
	// updatedSummaries has the current summaries of the unknown heads that an expiry update or an increment has changed since Restore.
	updatedSummaries map[string][]byte
}

// NewSalvager returns a Salvager that passes each lost key that it can name to reportLostKey. hash is the last one
// known, or nil. Neither slice may be retained.
func NewSalvager(reportLostKey func(indexKey, hash []byte)) *Salvager {
	return &Salvager{
		Machine: NewMachine(0, prometheus.NewCounter(prometheus.CounterOpts{})), reportLostKey: reportLostKey,
		unreplayedKeys: map[string]bool{}, collectedKeys: map[string]bool{},
	}
}

// LoadState implements salvage.Machine.
func (s *Salvager) LoadState(database *pebble.DB, unknown *salvage.UnknownKeys) error {
	s.unknown = unknown
	hasJournalGap := unknown.GetSpans().Overlaps(journalSpan)
	if !s.isComplete || !s.hasUsage && !hasJournalGap {
		if err := s.Restore(&consensus.Store{DB: database}); err != nil {
			return err
		}
		// Only the last journal record has the current counters.
		earlierRecords := &wire.Span{Start: journalSpan.Start, End: store.AppendNumberedKey(nil, store.JournalPrefix, s.next.AppliedIndex)}
		s.hasUsage, s.updatedSummaries = !hasJournalGap, map[string][]byte{}
		s.isComplete = !unknown.Contains([]byte{store.OwnershipPrefix}) &&
			!slices.ContainsFunc(counterSpans.Remove(earlierRecords), unknown.GetSpans().Overlaps)
	}
	return nil
}

// ReplayEntry implements salvage.Machine.
func (s *Salvager) ReplayEntry(batch *pebble.Batch, logged consensus.Entry, commitBatch func() error) error {
	entry, err := new(entryDecoder).decodeEntry(logged.Data)
	if err != nil {
		return fmt.Errorf("decode index entry %d: %w", logged.Index, err)
	}
	if slices.ContainsFunc(entry.MigrationStep.GetKeys(), s.isHeadUnknown) {
		s.invalidateSecondaries()                                                               // The step converts references that the replay omits.
		entry.MigrationStep.Keys = slices.DeleteFunc(entry.MigrationStep.Keys, s.isHeadUnknown) // A write would make them known.
		logged.Data = EncodeEntry(entry.IndexEntry)
	}
	keys := slices.Concat(entry.SweepKeys, entry.MoveStep.GetChunk().GetKeys())
	for index := range entry.commands {
		keys = slices.AppendSeq(keys, entry.commands[index].IterateKeys) // A damaged command has one, which is nil.
	}
	if s.isComplete = s.isComplete && s.supplyPreviousHeads(entry.IndexEntry, keys); s.isComplete {
		s.addAttributePlaceholders(entry)
		readsUnknownRecords := s.mayReadUnknownRecords(entry.IndexEntry)
		if _, err := s.Apply(batch, logged); err != nil {
			return err
		}
		updatedKeys, inexactRecordKeys := s.recordUpdatedSummaries(entry), s.listInexactRecords()
		err := s.Commit(commitBatch)
		for _, key := range updatedKeys {
			s.invalidateHead(key)
		}
		for _, databaseKey := range inexactRecordKeys {
			s.unknown.AddKey(databaseKey)
		}
		if readsUnknownRecords {
			s.InvalidateDerived()
		}
		if !s.hasUsage {
			s.invalidateJournal()
		}
		return err
	}
	for _, span := range slices.Concat(counterSpans, secondarySpans) {
		s.unknown.AddSpan(span)
	}
	for _, key := range slices.DeleteFunc(keys, func(key []byte) bool { return key == nil }) {
		s.invalidateHead(key)
	}
	mayCancelMove := IsServingExports(s.next.Ownership.Move)
	mayStartMigration := !s.next.HasFeatureLevel(entry.FeatureLevel) && !s.next.mayHaveHeads() // The counters may be outdated.
	if entry.MoveStep != nil || len(entry.InitialSpans) > 0 || entry.Repair != nil || entry.IsSuspension || mayCancelMove || mayStartMigration {
		s.unknown.AddKey([]byte{store.OwnershipPrefix})
	}
	if entry.MigrationStep != nil || !s.next.HasFeatureLevel(entry.FeatureLevel) {
		return s.replayUpgrade(batch, entry.IndexEntry, commitBatch)
	}
	return nil
}

func (s *Salvager) isHeadUnknown(key []byte) bool {
	return s.unknown.Contains(store.AppendHeadKey(nil, key))
}

// replayUpgrade applies a new feature level and a migration step, which need no counters. That keeps the known records
// equal to those of the stores at later log indexes. Without the ownership it assumes that a step took effect, since a
// leader proposes none during a move. The references are unknown by now, and so may be their key.
func (s *Salvager) replayUpgrade(batch *pebble.Batch, entry *wire.IndexEntry, commitBatch func() error) (err error) {
	s.batch = batch
	skipReference := func([]byte, store.HeadSummary) {}
	if s.unknown.Contains([]byte{store.OwnershipPrefix}) {
		err = s.rewriteHeads(entry.MigrationStep.GetKeys(), skipReference)
	} else if err = s.raiseFeatureLevel(entry); err == nil && entry.MigrationStep != nil {
		err = s.applyMigrationStep(entry.MigrationStep, skipReference)
	}
	if err != nil {
		return err
	}
	return s.Commit(commitBatch)
}

// InvalidateDerived stands for a rebuild entry, whose result depends on every head.
func (s *Salvager) InvalidateDerived() {
	s.hasUsage = false
	s.unknown.AddSpan(journalSpan)
	s.invalidateSecondaries()
}

func (s *Salvager) invalidateSecondaries() {
	for _, span := range secondarySpans {
		s.unknown.AddSpan(span)
	}
}

// addAttributePlaceholders follows supplyPreviousHeads. An increment keeps the attributes of its key, and a summary has
// only their size. So they become a content type that no put can have, which keeps the usage exact.
func (s *Salvager) addAttributePlaceholders(entry decodedEntry) {
	for index := range entry.commands {
		key := entry.commands[index].GetFirstKey()
		head := s.pendingHeads[string(key)]
		summary := store.ParseHeadSummary(head)
		size := int(summary.AttributeBytes) - (len(key) - wire.TenantIDSize) // It is negative in a head of format 1.
		if entry.commands[index].Increment != nil && summary.Exists() && len(head) == summary.Length && size != 0 {
			placeholder, _ := (&wire.Head{ContentType: strings.Repeat(placeholderCharacter, max(size, 1))}).MarshalVT()
			s.pendingHeads[string(key)] = slices.Concat(head, placeholder)
		}
	}
}

func hasPlaceholder(encoded []byte) bool {
	var head wire.Head
	return head.UnmarshalVTUnsafe(encoded) == nil && strings.HasPrefix(head.ContentType, placeholderCharacter)
}

// recordUpdatedSummaries returns the keys that entry has renewed or incremented from a summary. Their heads stay unknown,
// because they lack the content type and the metadata, or the witnesses.
func (s *Salvager) recordUpdatedSummaries(entry decodedEntry) (keys [][]byte) {
	for mutation := range entry.iterateMutations {
		head := s.pendingHeads[string(mutation.Key)]
		length := store.ParseHeadSummary(head).Length
		if mutation.GetExpiryUpdate() != nil && len(head) > 0 && len(head) == length || hasPlaceholder(head) {
			s.updatedSummaries[string(mutation.Key)], keys = slices.Clone(head[:length]), append(keys, mutation.Key)
		}
	}
	return keys
}

// invalidateJournal follows an entry whose journal record may differ from that of an undamaged replica.
func (s *Salvager) invalidateJournal() {
	if !s.unknown.GetSpans().Covers(journalSpan) {
		s.unknown.AddSpan(journalSpan)
	}
	s.unknown.AddKey(store.AppendNumberedKey(nil, store.JournalPrefix, s.next.AppliedIndex))
}

// supplyPreviousHeads substitutes the leader's copies for the unknown heads that entry reads. Only an expiry update or an
// increment can have changed such a head since Restore, or it would be known.
func (s *Salvager) supplyPreviousHeads(entry *wire.IndexEntry, keys [][]byte) (hasAll bool) {
	for position, key := range keys {
		if key == nil || !s.isHeadUnknown(key) {
			continue
		}
		if summary, isUpdated := s.updatedSummaries[string(key)]; isUpdated {
			s.pendingHeads[string(key)] = summary
			continue
		}
		if entry.BasisIndex == 0 || entry.BasisIndex < s.next.restoredIndex {
			return false
		}
		s.pendingHeads[string(key)] = entry.PreviousHeads[position]
	}
	return true
}

// CompleteState implements salvage.Machine.
func (s *Salvager) CompleteState() (losses []string, err error) {
	counts, err := s.countRecordedKeys()
	if err != nil {
		return nil, err
	}
	if losses, err = s.removeUnknownHeads(counts); err != nil {
		return nil, err
	}
	if err := s.dropHistory(); err != nil {
		return nil, err
	}
	recorded := s.Tenants.GetTotalUsage()
	recorded.HistoryCount, recorded.HistoryBytes = 0, 0
	batch := s.next.store.DB.NewBatch()
	defer batch.Close()
	if s.unknown.Contains([]byte{store.OwnershipPrefix}) {
		// Without a move number, this claim yields to that of any group to which a span has moved since. The phase
		// tells the route repair that a copy which another group has only imported may be outdated.
		s.batch = batch
		if s.next.Ownership, err = s.recoverFormat(); err != nil {
			return nil, err
		}
		if err := s.saveOwnership(s.RoutedSpans, &wire.MoveProgress{Phase: PhaseCanceled}); err != nil {
			return nil, err
		}
		losses = append(losses, "the record of the group's ranges is unreadable: they were taken from the routes of the saved map")
	}
	if err := s.RebuildDerived(batch, s.next.AppliedIndex); err != nil {
		return nil, err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return nil, err
	}
	losses = append(losses, s.describeTenantLosses(counts)...)
	switch counted := s.Tenants.GetTotalUsage(); {
	case !s.isComplete:
		losses = append(losses, "counters or request results are unreadable: a write that is repeated with its Idempotency-Key may take effect again")
		fallthrough
	case !s.hasUsage:
		losses = append(losses, "tenant rows are unreadable: the usage was counted again, and a purged tenant may keep its space")
	case counted != recorded:
		losses = append(losses, fmt.Sprintf("the group had %d keys with %d bytes, and the result has %d with %d",
			recorded.KeyCount, recorded.ValueBytes, counted.KeyCount, counted.ValueBytes))
	}
	return losses, nil
}

// recoverFormat returns the parts of an unknown ownership that describe the records. If any head is compact, the group
// must stay at feature level 3: reaching it again would change the fingerprint key, and orphan every compact reference.
func (s *Salvager) recoverFormat() (*wire.Ownership, error) {
	older := s.next.Ownership
	format := &wire.Ownership{FeatureLevel: older.FeatureLevel, Migration: older.Migration, FingerprintKey: older.FingerprintKey}
	if s.next.HasFeatureLevel(release.FeatureLevel3) {
		return format, nil
	}
	hasCompactHead := false
	err := s.scanPrefixes([]byte{store.HeadPrefix}, func(_, record []byte) error {
		hasCompactHead = hasCompactHead || store.IsCompactHead(record)
		return nil
	})
	if hasCompactHead { // The rebuild that follows writes the references under the new key.
		format = &wire.Ownership{FeatureLevel: release.FeatureLevel3, Migration: &wire.Migration{}, FingerprintKey: make([]byte, body.FingerprintKeySize)}
		_, _ = rand.Read(format.FingerprintKey)
	}
	return format, err
}
