package consensus

import (
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// manifestFixture is a closed store whose MANIFEST has records of ingests, flushes and a compaction.
type manifestFixture struct {
	t        *testing.T
	host     *Host
	disk     *vfs.MemFS
	store    *Store
	path     string
	manifest []byte
}

func newManifestFixture(t *testing.T) *manifestFixture {
	disk := vfs.NewCrashableMem()
	host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: disk, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close(t.Context())) })
	store, err := host.createStore(1)
	require.NoError(t, err)
	for _, key := range []string{"a", "a"} {
		require.NoError(t, store.DB.Set([]byte(key), nil, pebble.NoSync))
		require.NoError(t, store.DB.Flush())
	}
	require.NoError(t, store.DB.Compact(t.Context(), []byte("a"), []byte("b"), false))
	for _, key := range []string{"b", "c"} {
		chunk := &protocol.Chunk{IsLast: true, Data: protocol.AppendBytes(protocol.AppendBytes(nil, []byte(key)), nil)}
		require.NoError(t, new(tableLoader).writeChunk(store, chunk, nil))
	}
	store.Release()
	f := &manifestFixture{t: t, host: host, disk: disk, store: store, path: store.manifest.Load().path}
	file, err := disk.Open(f.path)
	require.NoError(t, err)
	f.manifest, err = io.ReadAll(file)
	require.NoError(t, err)
	return f
}

// openCopy opens a copy of the store that has manifest. A refused copy must keep all of its files.
func (f *manifestFixture) openCopy(manifest []byte, hasLengthFile bool) error {
	disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.host.options.FS = disk
	file, err := disk.Create(f.path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.Write(slices.Clone(manifest))
	require.NoError(f.t, err)
	if lengthPath, _ := getLengthPath(disk, f.path); !hasLengthFile {
		require.NoError(f.t, disk.Remove(lengthPath))
	}
	filesBefore := disk.String()
	store, err := f.host.openStore(1, f.store.id, false)
	if err != nil {
		require.Equal(f.t, filesBefore, disk.String())
		return err
	}
	defer store.Release()
	_, closer, err := store.DB.Get([]byte("c"))
	require.NoError(f.t, err)
	return closer.Close()
}

func TestEveryDamageOfAManifestIsRefused(t *testing.T) {
	t.Parallel()
	f := newManifestFixture(t)
	for offset := range f.manifest {
		flipped, zeroed := slices.Clone(f.manifest), slices.Clone(f.manifest)
		flipped[offset] ^= 1 << (offset % 8)
		clear(zeroed[offset:])
		require.ErrorIs(t, f.openCopy(f.manifest[:offset], true), errStoreDamaged, "truncation at offset=%d", offset)
		for _, hasLengthFile := range []bool{true, false} {
			require.ErrorIs(t, f.openCopy(flipped, hasLengthFile), errStoreDamaged, "bit flip at offset=%d", offset)
			if !slices.Equal(zeroed, f.manifest) {
				require.ErrorIs(t, f.openCopy(zeroed, hasLengthFile), errStoreDamaged, "zeros from offset=%d", offset)
			}
		}
	}
}

func TestTornManifestWriteOrMissingLengthFileIsNoDamage(t *testing.T) {
	t.Parallel()
	f := newManifestFixture(t)
	require.NoError(t, f.openCopy(slices.Concat(f.manifest, f.manifest[:12]), true))
	require.NoError(t, f.openCopy(f.manifest, false))
}
