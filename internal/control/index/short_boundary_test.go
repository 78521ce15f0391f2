package index

import (
	"math/rand/v2"
	"testing"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestUsageDuringAMoveWhoseBoundaryIsShorterThanATenantID(t *testing.T) {
	boundary := wire.AppendIndexKey(nil, 0x100, nil)[:wire.TenantIDSize-1]
	for _, span := range []*wire.Span{{Start: wire.AppendIndexKey(nil, 0xfe, nil), End: boundary}, {Start: boundary, End: wire.AppendIndexKey(nil, 0x101, nil)}} {
		m := &usageModel{h: newHarness(t), random: rand.New(rand.NewPCG(1, 0)), sizes: map[string]int{}, tenantIDs: []uint64{0xfe, 0xff, 0x100}, span: span}
		m.writeKeys(300)
		m.checkMove(1, firstGroup, secondGroup, false)
	}
}
