package storageclient

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

func TestRoundWakesItsWaiterOnlyForADecision(t *testing.T) {
	stored, failed := storeResult{status: wire.StoreStatus_STORE_STATUS_STORED}, storeResult{err: errors.New("connection closed")}
	for _, testCase := range []struct {
		results []storeResult
		// expectedCounts has the number of results that the waiter has taken after each result.
		expectedCounts []int
	}{
		{[]storeResult{stored, stored, stored}, []int{0, 2, 2}},
		{[]storeResult{stored, stored, failed}, []int{0, 2, 2}},
		{[]storeResult{stored, failed, stored}, []int{0, 2, 3}},
		{[]storeResult{failed, stored, stored}, []int{1, 1, 3}},
		{[]storeResult{failed, stored, failed}, []int{1, 1, 3}},
	} {
		loop, round, takenCount := eventloop.NewStepped(), &storeRound{}, 0
		loop.Go(func(task *eventloop.Task) {
			round.waiter = task
			for task.WaitUntil(time.Time{}, func() bool { _, ok := round.takeResult(); return ok }) {
				takenCount++
			}
		})
		loop.Step()
		for index, result := range testCase.results {
			round.addResult(result)
			loop.Step()
			require.Equal(t, testCase.expectedCounts[index], takenCount)
		}
	}
}
