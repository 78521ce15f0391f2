package control

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/admin"
	"github.com/corvane/certkv/internal/control/rangemove"
)

type failingMoveStore struct{ rangemove.Store }

func (failingMoveStore) LoadMoveState(context.Context) (uint64, []byte, error) {
	return 0, nil, errors.New("no leader")
}

func TestLeaderRepeatsNoSupersededMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mover := rangemove.New(rangemove.Options{
			Store: failingMoveStore{}, Maps: clustermap.NewHolder(), ListGroups: func() []uint32 { return []uint32{2} }, Logger: slog.New(slog.DiscardHandler),
		})
		go mover.Run(t.Context())
		l, start := &leader{LeaderTerm: &LeaderTerm{Mover: mover}}, time.Now()
		err := l.MoveRange(t.Context(), &wire.Span{}, 2, false, func() bool { return time.Since(start) > moveRetryDelay })
		require.ErrorIs(t, err, admin.ErrMoveFailed)
		require.Equal(t, 2*moveRetryDelay, time.Since(start))
	})
}
