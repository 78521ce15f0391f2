package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
)

const (
	testDirectory      = "/data/bodies"
	testSegmentBytes   = 32 << 10
	testLargeBodyBytes = 12 << 10
)

// reporter is what testing.TB and rapid.T have in common.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func makeOptions(filesystem vfs.FS) Options {
	return Options{
		FS: filesystem, Directory: testDirectory, ClusterID: [16]byte{1, 2, 3}, NodeID: 7,
		SegmentBytes: testSegmentBytes, LargeBodyBytes: testLargeBodyBytes,
	}
}

func makeBody(seed, size int) Body {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return Body{StorageID: body.ComputeStorageID(data), Data: data}
}

func makeBodies(firstSeed, count, size int) (bodies []Body) {
	for seed := range count {
		bodies = append(bodies, makeBody(firstSeed+seed, size))
	}
	return bodies
}

func getHashes(bodies []Body) (ids []body.StorageID) {
	for _, value := range bodies {
		ids = append(ids, value.StorageID)
	}
	return ids
}

// splitBodies returns every period-th body, and the others.
func splitBodies(bodies []Body, period int) (selected, others []Body) {
	for index, value := range bodies {
		if index%period == 0 {
			selected = append(selected, value)
		} else {
			others = append(others, value)
		}
	}
	return selected, others
}

func requireNoError(t reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireErrorIs(t reporter, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func openStore(t reporter, options Options) *Store {
	t.Helper()
	store, err := Open(options)
	requireNoError(t, err)
	return store
}

func closeStore(t reporter, store *Store) {
	t.Helper()
	requireNoError(t, store.Close())
}

func deleteBodies(t reporter, store *Store, bodies []Body) {
	t.Helper()
	_, err := store.Delete(getHashes(bodies))
	requireNoError(t, err)
}

func requireBodies(t reporter, store *Store, bodies []Body) {
	t.Helper()
	if lost := findLostBodies(t, store, bodies); len(lost) > 0 {
		t.Fatalf("%d of %d bodies are lost, the first is %s", len(lost), len(bodies), lost[0].StorageID)
	}
}

// findLostBodies fails the test if a read returns wrong bytes, or an unreadable body stays indexed.
func findLostBodies(t reporter, store *Store, bodies []Body) (lost []Body) {
	t.Helper()
	for _, value := range bodies {
		data, err := store.Read(value.StorageID)
		if (errors.Is(err, ErrNotFound) || errors.Is(err, body.ErrCorrupt)) && !store.Has(value.StorageID) {
			lost = append(lost, value)
			continue
		}
		requireNoError(t, err)
		if size, _ := store.Size(value.StorageID); !bytes.Equal(data, value.Data) || size != len(data) {
			t.Fatalf("body %s has wrong bytes or size %d, expected %d", value.StorageID, size, len(value.Data))
		}
		buffer.Put(data)
	}
	return lost
}

// requireConsistent checks that every indexed copy is intact and that the counters match the files.
func requireConsistent(t reporter, store *Store) {
	t.Helper()
	var expected Stats
	requireNoError(t, store.Scrub(0, func(result ScrubResult) error {
		if result.Corrupt {
			t.Fatalf("indexed body %s is corrupt", result.StorageID)
		}
		expected.BodyCount++
		expected.BodyBytes += int64(result.Size)
		return nil
	}))
	for _, path := range listDataFiles(t, store.options) {
		info, err := store.options.FS.Stat(path)
		requireNoError(t, err)
		expected.DiskBytes += info.Size()
	}
	actual := store.Stats()
	if actual.BodyCount != expected.BodyCount || actual.BodyBytes != expected.BodyBytes || actual.DiskBytes != expected.DiskBytes {
		t.Fatalf("stats are %+v, expected the counts of %+v", actual, expected)
	}
}

func listDataFiles(t reporter, options Options) (paths []string) {
	t.Helper()
	names, err := options.FS.List(options.Directory)
	requireNoError(t, err)
	for _, name := range names {
		if name != lockName && name != reserveName && name != verifiedFootersName && !strings.HasPrefix(name, markerName) && !strings.HasPrefix(name, spareMarkerPrefix) {
			paths = append(paths, options.FS.PathJoin(options.Directory, name))
		}
	}
	return paths
}

func readFile(t reporter, filesystem vfs.FS, path string) []byte {
	t.Helper()
	file, err := filesystem.Open(path)
	requireNoError(t, err)
	content, err := io.ReadAll(file)
	requireNoError(t, errors.Join(err, file.Close()))
	return content
}

func overwriteBytes(t reporter, filesystem vfs.FS, path string, offset int64, data []byte) {
	t.Helper()
	file, err := filesystem.OpenReadWrite(path, writeCategory)
	requireNoError(t, err)
	_, err = file.WriteAt(data, offset)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func flipBit(t reporter, filesystem vfs.FS, path string, offset int64) {
	t.Helper()
	overwriteBytes(t, filesystem, path, offset, []byte{readFile(t, filesystem, path)[offset] ^ 1<<(offset%8)})
}

// locateBody returns the file and the byte range of the current copy of value.
func locateBody(t reporter, store *Store, value Body) (path string, start, end int64) {
	t.Helper()
	stored, err := store.findCopy(value.StorageID)
	requireNoError(t, err)
	start, end = stored.getExtent()
	if stored.isLarge() {
		return store.getPath(formatLargeName(stored)), start, end
	}
	return store.getPath(formatSegmentName(stored.fileID)), start, end
}

func corruptBody(t reporter, store *Store, value Body) {
	t.Helper()
	path, start, end := locateBody(t, store, value)
	flipBit(t, store.options.FS, path, (start+end)/2)
}

// cloneAfterPowerLoss keeps the given share of the unsynced blocks and directory entries.
func cloneAfterPowerLoss(filesystem *vfs.MemFS, keptPercent int, seed uint64) *vfs.MemFS {
	return filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}
