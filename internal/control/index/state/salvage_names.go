package state

import (
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// CollectEntryKeys implements salvage.KeyCollector. An entry that it cannot decode names no key.
func (s *Salvager) CollectEntryKeys(data []byte) {
	entry, err := new(entryDecoder).decodeEntry(data)
	if err != nil {
		return
	}
	for mutation := range entry.iterateMutations {
		if mutation.GetPut() != nil {
			s.collectKey(mutation.Key)
		}
	}
	for _, key := range entry.GetMoveStep().GetChunk().GetKeys() {
		s.collectKey(key)
	}
}

// CollectRecordKey implements salvage.KeyCollector.
func (s *Salvager) CollectRecordKey(databaseKey []byte) {
	switch {
	case databaseKey[0] == store.HeadPrefix:
		s.collectKey(databaseKey[1:])
	case databaseKey[0] == store.ReferencePrefix && len(databaseKey) > store.ReferenceKeyOffset:
		s.collectKey(databaseKey[store.ReferenceKeyOffset:])
	}
}

// collectKey omits the keys that have since moved to another group, or were purged.
func (s *Salvager) collectKey(key []byte) {
	if len(key) < wire.TenantIDSize || !s.isHeadUnknown(key) || s.Tenants.IsDeleted(store.GetTenantID(key)) {
		return
	}
	ownedSpans := keyspan.Set(s.next.Ownership.Spans)
	if s.unknown.Contains([]byte{store.OwnershipPrefix}) {
		ownedSpans = s.RoutedSpans
	}
	if ownedSpans.Find(key) != nil {
		s.collectedKeys[string(key)] = true
	}
}
