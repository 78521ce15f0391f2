package segment

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
)

func requireUnsealedCount(t *testing.T, options Options, expectedCount int) {
	t.Helper()
	names, err := options.FS.List(options.Directory)
	requireNoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, unsealedSuffix) })
	if len(names) != expectedCount {
		t.Fatalf("names=%v, expected %d", names, expectedCount)
	}
}

func TestRecoveryIgnoresAValueThatEqualsTheFooterOfItsSegment(t *testing.T) {
	t.Parallel()
	checkRecoveryAfterImitatedFooter(t, true)
}

// Release 77eb4b2 wrote no unsealed files.
func TestRecoveryIgnoresAnImitatedFooterWithoutAnUnsealedFile(t *testing.T) {
	t.Parallel()
	checkRecoveryAfterImitatedFooter(t, false)
}

func TestRecoveryIgnoresAnImitatedFooterInAValueThatWasCutShort(t *testing.T) {
	t.Parallel()
	options := makeOptions(vfs.NewMem())
	store := openStore(t, options)
	earlier := makeBody(1, 100)
	requireNoError(t, store.Put([]Body{earlier}))
	active := *store.active
	closeStore(t, store)

	path := store.getPath(formatSegmentName(active.identity.fileID))
	info, err := options.FS.Stat(path)
	requireNoError(t, err)
	file, err := options.FS.OpenReadWrite(path, writeCategory)
	requireNoError(t, err)
	_, err = file.WriteAt(new(footerBuilder).encodeFooter(active.identity), info.Size())
	requireNoError(t, errors.Join(err, file.Close()))
	recovered := openStore(t, options)
	defer closeStore(t, recovered)
	requireBodies(t, recovered, []Body{earlier})
}

func checkRecoveryAfterImitatedFooter(t *testing.T, hasUnsealedFile bool) {
	memory := vfs.NewCrashableMem()
	options := makeOptions(memory)
	options.SegmentBytes, options.LargeBodyBytes = 0, 0
	store := openStore(t, options)
	defer closeStore(t, store)
	earlier := makeBody(1, 1000)
	requireNoError(t, store.Put([]Body{earlier}))

	// The record ends at a block boundary, and is too long to be followed by zeros.
	footer := new(footerBuilder).encodeFooter(store.active.identity)
	data := makeBody(2, 2*zeroFillWriteBytes-int(store.active.end)-recordHeaderSize).Data
	copy(data[len(data)-len(footer):], footer)
	last := Body{StorageID: body.ComputeStorageID(data), Data: data}
	requireNoError(t, store.Put([]Body{last}))

	options.FS = memory.CrashClone(vfs.CrashCloneCfg{})
	if !hasUnsealedFile {
		requireNoError(t, options.FS.Remove(store.getPath(formatUnsealedName(store.active.identity.fileID))))
	}
	for range 2 { // The second start reads the footer that the first one wrote.
		recovered := openStore(t, options)
		requireBodies(t, recovered, []Body{earlier, last})
		requireUnsealedCount(t, options, 0)
		closeStore(t, recovered)
	}
}

func TestOpenRemovesTheUnsealedFileOfAnAbsentSegment(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	options := makeOptions(memory)
	store := openStore(t, options)
	requireNoError(t, store.Put(makeBodies(0, 1, 10)))
	requireUnsealedCount(t, options, 1)
	crashed := options
	crashed.FS = memory.CrashClone(vfs.CrashCloneCfg{})
	closeStore(t, store)
	requireUnsealedCount(t, options, 0)

	requireNoError(t, crashed.FS.Remove(store.getPath(formatSegmentName(1))))
	closeStore(t, openStore(t, crashed))
	requireUnsealedCount(t, crashed, 0)
}
