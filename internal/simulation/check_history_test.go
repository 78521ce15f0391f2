package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// historyBuilder records operations on one key. Those that return do not overlap.
type historyBuilder struct{ operations []*operation }

func (b *historyBuilder) addOperation(kind operationKind, result outcome) *operation {
	id := len(b.operations)
	o := &operation{id: id, kind: kind, outcome: result, callTime: time.Duration(2 * id), returnTime: never, expiryTime: never}
	if result != outcomeUnknown {
		o.returnTime = o.callTime + 1
	}
	if result == outcomeSucceeded && kind == kindPut {
		o.version = uint64(id + 1)
	}
	b.operations = append(b.operations, o)
	return o
}

func (b *historyBuilder) addGet(observedPut *operation) {
	b.addOperation(kindGet, outcomeSucceeded).observedPut = observedPut
}

// A search through the subsets of these unread writes would not end.
func TestHistoryWithManyUnreadWritesIsDecided(t *testing.T) {
	const unreadWriteCount = 40
	var builder historyBuilder
	var puts []*operation
	for index := range unreadWriteCount {
		builder.addOperation([]operationKind{kindPut, kindPut, kindDelete, kindExpiryUpdate}[index%4], outcomeUnknown)
		puts = append(puts, builder.addOperation(kindPut, outcomeSucceeded))
		builder.addGet(puts[index])
	}
	builder.addGet(puts[0])
	lastGet := builder.operations[len(builder.operations)-1]
	require.False(t, isLinearizable(builder.operations), "a stale read was accepted")
	lastGet.callTime = puts[0].returnTime
	require.True(t, isLinearizable(builder.operations))
}

func TestUnreadWriteTakesEffectAtMostOnceAndAfterItsCall(t *testing.T) {
	var builder historyBuilder
	builder.addOperation(kindPut, outcomeSucceeded)
	unreadDelete := builder.addOperation(kindDelete, outcomeUnknown)
	builder.addGet(nil)
	require.True(t, isLinearizable(builder.operations))

	builder.addOperation(kindPut, outcomeSucceeded)
	builder.addGet(nil)
	require.False(t, isLinearizable(builder.operations), "one delete removed two heads")

	unreadDelete.callTime = builder.operations[2].returnTime + 1
	require.False(t, isLinearizable(builder.operations[:3]), "a delete took effect before its call")
}

func TestBoundsAgreeWithTheFullSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdictCounts := map[bool]int{}
	for range 3000 {
		var builder historyBuilder
		states := []*operation{nil}
		selectState := func() *operation { return states[max(0, len(states)-1-random.IntN(3))] }
		for range 8 {
			kind := []operationKind{kindPut, kindPut, kindDelete, kindExpiryUpdate, kindGet, kindGet}[random.IntN(6)]
			if kind == kindGet {
				builder.addGet(selectState())
				continue
			}
			o := builder.addOperation(kind, []outcome{outcomeSucceeded, outcomeUnknown}[random.IntN(2)])
			if random.IntN(4) == 0 {
				o.isConditional, o.expectedPut = true, selectState()
			}
			if random.IntN(4) == 0 {
				o.expiryTime = o.callTime + 3
			}
			if o.outcome == outcomeSucceeded && kind == kindDelete {
				states = append(states, nil)
			} else if o.outcome == outcomeSucceeded {
				states = append(states, o)
			}
		}
		expected := hasValidOrder(builder.operations, nil)
		require.Equal(t, expected, isLinearizable(builder.operations))
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 300)
}
