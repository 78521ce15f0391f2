package state

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// maxImportCount bounds the ownership record. A dropped import ends the older deadlines of all keys of the group.
const maxImportCount = 32

// recordImport ends the deadlines from the group's earlier ownership of span. Its elapsed time may have stood still while
// the result of another attempt expired in another group. So a write whose routes precede the import of its key is
// refused.
func (m *Machine) recordImport(span *wire.Span, routesEpoch uint64) {
	if routesEpoch == 0 {
		return // The span was released below feature level 2.
	}
	ownership := m.next.Ownership.CloneVT()
	ownership.Imports = append(ownership.Imports, &wire.ImportRecord{Span: span, RoutesEpoch: routesEpoch})
	if len(ownership.Imports) > maxImportCount {
		ownership.RoutesEpochFloor, ownership.Imports = max(ownership.RoutesEpochFloor, ownership.Imports[0].RoutesEpoch), ownership.Imports[1:]
	}
	m.next.Ownership = ownership
}

// hasImportedSince is false for the epoch of the release itself. Those routes select the target only in a gateway
// that has followed the handover without the root group.
func (s *Summary) hasImportedSince(key []byte, routesEpoch uint64) bool {
	return routesEpoch != 0 && (routesEpoch < s.Ownership.RoutesEpochFloor || slices.ContainsFunc(s.Ownership.Imports, func(record *wire.ImportRecord) bool {
		return routesEpoch < record.RoutesEpoch && keyspan.Contains(record.Span, key)
	}))
}
