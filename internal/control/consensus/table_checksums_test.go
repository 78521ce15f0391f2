package consensus

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/consensus/wal"
)

// tableFixture writes tables that have the same keys and block offsets, and different values.
type tableFixture struct {
	t        *testing.T
	fs       vfs.FS
	host     *Host
	store    *Store
	random   *rand.ChaCha8
	expected [200][]byte
}

func newTableFixture(t *testing.T) *tableFixture {
	f := &tableFixture{t: t, fs: vfs.NewMem(), random: rand.NewChaCha8([32]byte{})}
	var err error
	f.host, err = openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: f.fs, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	f.store, err = f.host.createStore(2)
	require.NoError(t, err)
	t.Cleanup(func() {
		f.store.discard()
		require.NoError(t, f.host.Close(t.Context()))
	})
	return f
}

func makeTableKey(index int) []byte { return fmt.Appendf(nil, "key-%03d", index) }

// ingestTable adds a table in the way of a snapshot's receiver, so its records have no sequence numbers.
func (f *tableFixture) ingestTable() {
	chunk := &protocol.Chunk{IsLast: true}
	for index := range f.expected {
		f.expected[index] = make([]byte, 900)
		_, _ = f.random.Read(f.expected[index])
		chunk.Data = protocol.AppendBytes(protocol.AppendBytes(chunk.Data, makeTableKey(index)), f.expected[index])
	}
	require.NoError(f.t, new(tableLoader).writeChunk(f.store, chunk, nil))
}

func (f *tableFixture) compactTables() {
	require.NoError(f.t, f.store.DB.Set(makeTableKey(0), f.expected[0], pebble.NoSync))
	require.NoError(f.t, f.store.DB.Compact(f.t.Context(), []byte("a"), []byte("z"), false))
}

func (f *tableFixture) readNewestTable() (path string, content []byte) {
	paths, err := f.store.listTablePaths()
	require.NoError(f.t, err)
	content, err = wal.ReadDamagedFile(f.fs, slices.Max(paths))
	require.NoError(f.t, err)
	return slices.Max(paths), content
}

func (f *tableFixture) overwriteRange(path string, data []byte, offset int64) {
	file, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
}

func (f *tableFixture) reopenStore(changeFiles func()) {
	f.store.Release()
	changeFiles()
	var err error
	f.store, err = f.host.openStore(2, f.store.id, false)
	require.NoError(f.t, err)
}

func (f *tableFixture) listFileStems(suffix string) (stems []string) {
	names, err := f.fs.List(f.store.path)
	require.NoError(f.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if stem, hasSuffix := strings.CutSuffix(name, suffix); hasSuffix {
			stems = append(stems, stem)
		}
	}
	return stems
}

func (f *tableFixture) scanStore() (err error) {
	scan := newScrubScan(f.store, f.fs, 1, true)
	defer scan.close()
	for isDone := false; !isDone && err == nil; {
		_, isDone, err = scan.runStep(nil)
	}
	return err
}

// countFailedReads requires that every other read returns the newest value.
func (f *tableFixture) countFailedReads() (failureCount int) {
	for index, expected := range f.expected {
		value, closer, err := f.store.DB.Get(makeTableKey(index))
		if err != nil {
			failureCount++
			continue
		}
		isExpected := bytes.Equal(expected, value)
		require.NoError(f.t, closer.Close())
		require.True(f.t, isExpected, "record %d is wrong", index)
	}
	return failureCount
}

func TestBlocksOfAnOlderTableAreNeverRead(t *testing.T) {
	for name, prepareTable := range map[string]func(*tableFixture){
		"ingested":  func(*tableFixture) {},
		"compacted": (*tableFixture).compactTables,
		"reopened":  func(f *tableFixture) { f.reopenStore(func() {}) },
		"scrubbed after an upgrade": func(f *tableFixture) {
			f.reopenStore(func() {
				for _, stem := range f.listFileStems(checksumsSuffix) {
					require.NoError(f.t, f.fs.Remove(f.fs.PathJoin(f.store.path, stem+checksumsSuffix)))
				}
			})
			require.NoError(f.t, f.scanStore())
			f.reopenStore(func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTableFixture(t)
			f.ingestTable()
			prepareTable(f)
			_, older := f.readNewestTable()
			f.ingestTable()
			prepareTable(f)
			path, _ := f.readNewestTable()
			f.overwriteRange(path, older[12<<10:28<<10], 12<<10)

			scanErr := f.scanStore()
			require.False(t, f.store.isDamaged.Load(), "the scrub must leave the decision to the group")
			require.NotZero(t, f.countFailedReads())
			require.True(t, f.store.isDamaged.Load())
			require.Error(t, scanErr)
		})
	}
}

func TestSnapshotDoesNotSpreadBlocksOfAnOlderTable(t *testing.T) {
	f := newTableFixture(t)
	f.ingestTable()
	_, older := f.readNewestTable()
	f.ingestTable()
	path, _ := f.readNewestTable()
	f.overwriteRange(path, older[12<<10:28<<10], 12<<10)
	options := &Options{SnapshotChunkBytes: 1 << 20}
	files := &checkpointReader{store: f.store, path: "test" + checkpointSuffix, options: options}
	defer files.close()
	_, _, err := files.readChunk(nil)
	require.NoError(t, err)
	staging := stagingDirectory{fs: &checksummedFS{FS: vfs.NewMem()}}
	_, _, err = files.readChunk(staging.listMissingFiles(files.files))
	require.ErrorIs(t, err, errStoreDamaged)
	require.False(t, f.store.isDamaged.Load(), "only a scrub decides to replace the store")

	records := &recordReader{store: f.store, options: options}
	defer records.close()
	_, _, err = records.readChunk(nil)
	require.ErrorIs(t, err, errStoreDamaged)
}

func TestChecksumFilesFollowTheirTables(t *testing.T) {
	f := newTableFixture(t)
	f.ingestTable()
	f.ingestTable()
	f.compactTables()
	path, _ := f.readNewestTable()
	checksumsPath, _ := getChecksumsPath(path)
	expected, err := wal.ReadDamagedFile(f.fs, checksumsPath)
	require.NoError(t, err)
	f.reopenStore(func() {
		require.Equal(t, f.listFileStems(tableSuffix), f.listFileStems(checksumsSuffix))
		f.overwriteRange(f.fs.PathJoin(f.store.path, "999999"+checksumsSuffix), expected, 0)
		f.overwriteRange(checksumsPath, []byte("damage"), 8)
	})
	require.NotContains(t, f.listFileStems(checksumsSuffix), "999999")
	require.Zero(t, f.countFailedReads())
	require.NoError(t, f.scanStore())
	actual, err := wal.ReadDamagedFile(f.fs, checksumsPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestStoreWithAFailedReadIsNotRecoveredAfterACrash(t *testing.T) {
	f := newTableFixture(t)
	f.ingestTable()
	path, _ := f.readNewestTable()
	f.overwriteRange(path, []byte("damage"), 12<<10)
	require.NotZero(t, f.countFailedReads())
	f.store.isDamaged.Store(false) // A crash loses this flag.
	f.reopenStore(func() {
		store, _, err := f.host.recoverStore(&logRecord{kind: recordCheckpoint, groupID: 2, storeID: f.store.id})
		require.Nil(t, store)
		require.ErrorIs(t, err, errStoreDamaged)
	})
}

// Pebble syncs the directory only once for all tables that have been created, even those that are still open.
func TestChecksumsOfAClosedTableOutlastAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	table, err := (&checksummedFS{FS: disk}).Create("/1"+tableSuffix, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, wal.SyncDirectory(disk, "/"))
	require.NoError(t, table.Close())
	isKnown, err := (&checksummedFS{FS: disk.CrashClone(vfs.CrashCloneCfg{})}).loadChecksums("/1" + tableSuffix)
	require.NoError(t, err)
	require.True(t, isKnown)
}
