package history

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// makeRandomKeyHistory returns concurrent operations on one key, of which a few may have an impossible reply.
func makeRandomKeyHistory(random *rand.Rand) *keyHistory {
	b, values := new(builder), []string{""}
	for i := range 12 {
		switch draw := random.IntN(6); draw {
		case 0:
			values = append(values, fmt.Sprint(i))
			b.putKey("k", fmt.Sprint(i), 0)
		case 1:
			values = append(values, "")
			b.deleteKey("k", []Outcome{OutcomeOK, OutcomeUnknown}[random.IntN(2)])
		default:
			if value := values[max(0, len(values)-1-random.IntN(4)/3)]; value == "" {
				b.getAbsentKey("k")
			} else {
				b.getKey("k", value, 0)
			}
		}
		attempt := &b.Operations[i].Attempts[0]
		attempt.Call -= time.Duration(random.IntN(5)) * time.Millisecond
		attempt.Return += time.Duration(random.IntN(5)) * time.Millisecond
	}
	return analyzeHistory(&b.History, GetDefaultOptions()).sortedKeys[0]
}

func TestSearchAgreesWithExhaustiveSearch(t *testing.T) {
	register := porcupine.Model{
		Init: func() any { return Hash{} },
		Step: func(state, input, _ any) (bool, any) {
			current := input.(*step)
			return current.operation.isWrite() || state == current.valueHash, current.valueHash
		},
	}
	random, verdictCounts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 5000 {
		key := makeRandomKeyHistory(random)
		var operations []porcupine.Operation
		for _, current := range key.steps {
			operations = append(operations, porcupine.Operation{Input: current, Call: int64(current.call), Return: int64(current.end)})
		}
		expected, failure := porcupine.CheckOperations(register, operations), searchLinearization(key, time.Minute)
		require.Equal(t, expected, failure == "", failure)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 200, verdictCounts)
}
