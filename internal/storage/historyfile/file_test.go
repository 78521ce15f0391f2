package historyfile

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestPointSurvivesPowerLossAndDamageIsDetected(t *testing.T) {
	filesystem, logger := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	saved := Load(filesystem, "/", logger)
	require.Nil(t, saved.GetPoint())
	for _, point := range []*wire.HistoryPoint{{BranchId: 1 << 60, Epoch: 5}, {BranchId: 7, Epoch: 9}} {
		require.NoError(t, saved.SavePoint(point))
		require.True(t, point.EqualVT(Load(filesystem.CrashClone(vfs.CrashCloneCfg{}), "/", logger).GetPoint()))
	}

	file, err := filesystem.OpenReadWrite(Name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{1}, 12)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.Nil(t, Load(filesystem, "/", logger).GetPoint())
}
