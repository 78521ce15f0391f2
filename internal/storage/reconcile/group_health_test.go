package reconcile

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// failingLister fails each ListReferences call after delay.
type failingLister struct {
	ReferenceLister
	delay     time.Duration
	callCount int
}

func (l *failingLister) ListReferences(context.Context, []uint32, *wire.ListReferencesRequest, time.Duration) (ReplicaResponse, error) {
	l.callCount++
	time.Sleep(l.delay)
	return ReplicaResponse{}, rpc.Errorf(rpc.CodeUnavailable, "the history is not confirmed")
}

func TestGroupIsSkippedOnlyAfterASlowFailure(t *testing.T) {
	for delay, expectedCallCount := range map[time.Duration]int{0: 2, groupRetryDelay / 2: 2, minListTimeout: 1} {
		synctest.Test(t, func(t *testing.T) {
			lister := &failingLister{delay: delay}
			reconciler := New(Config{Lister: lister, Runtime: pace.SystemRuntime{}, Logger: slog.New(slog.DiscardHandler)})
			for range 2 {
				require.Empty(t, reconciler.queryGroup(t.Context(), 2, []uint32{1}, []body.Prefix{{}}, listQuery{}, minListTimeout))
			}
			require.Equal(t, expectedCallCount, lister.callCount, "delay=%s", delay)
		})
	}
}
