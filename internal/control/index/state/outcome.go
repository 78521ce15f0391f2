package state

import "github.com/corvane/certkv/internal/cluster/wire"

// Outcome is a wire.WriteResult without pointers. A stored result has room for two numbers, so two statuses give them
// another meaning, which only this file knows.
type Outcome struct {
	Version     uint64
	ExpiresAtMs int64
	Status      wire.WriteStatus
}

func newIncrementOutcome(version uint64, value int64) Outcome {
	return Outcome{version, value, Incremented}
}

// addFailedCondition takes an index below wire.MaxMutationCount.
func (o *Outcome) addFailedCondition(index int) {
	if index < 64 {
		o.Version |= 1 << index
	} else {
		o.ExpiresAtMs |= 1 << (index - 64)
	}
}

// FillResult sets the fields of an empty result.
func (o Outcome) FillResult(result *wire.WriteResult) {
	switch result.Status = o.Status; o.Status {
	case Incremented:
		result.Version, result.Value = o.Version, o.ExpiresAtMs
	case wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED:
		words := [...]uint64{o.Version, uint64(o.ExpiresAtMs)}
		for index := range uint32(wire.MaxMutationCount) {
			if words[index/64]>>(index%64)&1 != 0 {
				result.FailedIndexes = append(result.FailedIndexes, index)
			}
		}
	default:
		result.Version, result.ExpiresAtMs = o.Version, o.ExpiresAtMs
	}
}
