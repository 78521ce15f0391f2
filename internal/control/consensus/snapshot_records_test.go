package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

func TestLoadedTablesAreInTheLastLevelAndSurviveAPowerLoss(t *testing.T) {
	t.Parallel()
	const recordCount, valueBytes = 80, snapshotTableBytes / 64
	filesystem := vfs.NewCrashableMem()
	options := Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: filesystem, Logger: slog.New(slog.DiscardHandler)}
	host, err := openHost(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close(t.Context())) }()
	store, err := host.createStore(clustermap.RootGroupID)
	require.NoError(t, err)
	defer store.Release()

	var loader tableLoader
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	makeChunk := func(number uint32) *protocol.Chunk {
		return &protocol.Chunk{Data: protocol.AppendBytes(protocol.AppendBytes(nil, binary.BigEndian.AppendUint32(nil, number)), value)}
	}
	for number := range uint32(recordCount) {
		require.NoError(t, loader.writeChunk(store, makeChunk(number), nil))
	}
	require.NoError(t, loader.writeChunk(store, &protocol.Chunk{IsLast: true}, nil))
	require.EqualValues(t, 2, store.DB.Metrics().Levels[6].TablesCount)

	host.options.FS = filesystem.CrashClone(vfs.CrashCloneCfg{})
	recovered, err := host.openStore(clustermap.RootGroupID, store.id, false)
	require.NoError(t, err)
	defer recovered.Release()
	for number := range uint32(recordCount) {
		actual, closer, err := recovered.DB.Get(binary.BigEndian.AppendUint32(nil, number))
		require.NoError(t, err)
		require.Equal(t, value, actual)
		require.NoError(t, closer.Close())
	}
}
