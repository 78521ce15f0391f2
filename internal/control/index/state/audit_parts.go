package state

import (
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
)

// NewPart implements consensus.RecordAudit.
func (a *recordAudit) NewPart() consensus.RecordAudit {
	return &recordAudit{sums: make([]uint64, len(a.sums)), encoder: store.SecondaryEncoder{Secret: a.encoder.Secret}}
}

// AddPart implements consensus.RecordAudit.
func (a *recordAudit) AddPart(part consensus.RecordAudit) {
	added := part.(*recordAudit)
	a.missingHeadCount += added.missingHeadCount
	for index, sum := range added.sums {
		a.sums[index] += sum
	}
}
