package segment

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/corvane/certkv/internal/cluster/body"
)

// makeNestedBody returns a body for the record at offset of segment 1. It contains two records whose
// headers are valid where they will lie: an intact one, and one that claims the next 60 bytes.
func makeNestedBody(options Options, offset uint32) Body {
	file := identity{options.ClusterID, options.NodeID, 1}
	offset += recordHeaderSize
	data := file.appendRecord(nil, offset, makeBody(77, 20), false)
	data = file.appendRecord(data, offset+uint32(len(data)), makeBody(78, 60), false)[:len(data)+recordHeaderSize]
	return Body{StorageID: body.ComputeStorageID(data), Data: data}
}

func TestFlippedByteLosesOnlyItsBody(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	options := makeOptions(memory)
	options.SegmentBytes, options.LargeBodyBytes = blockSize, 100
	store := openStore(t, options)
	bodies := []Body{makeNestedBody(options, identitySize), makeBody(1, 90), makeBody(2, 0), makeBody(3, 30), makeBody(4, 100)}
	requireNoError(t, store.Put(bodies[:4]))
	requireNoError(t, store.Put(bodies[4:]))
	owners := make(map[string]map[int64]Body)
	for _, value := range bodies {
		path, start, end := locateBody(t, store, value)
		if owners[path] == nil {
			owners[path] = make(map[int64]Body)
		}
		for offset := start; offset < end; offset++ {
			owners[path][offset] = value
		}
	}
	unsealed := cloneAfterPowerLoss(memory, 0, 0)
	closeStore(t, store)

	for _, original := range []*vfs.MemFS{unsealed, memory} {
		for _, path := range append(listDataFiles(t, options), testDirectory+"/"+markerName) {
			for offset := range int64(len(readFile(t, original, path))) {
				if offset > 400 && offset < blockSize-250 && offset%100 != 0 {
					continue // padding
				}
				damagedOptions := options
				damagedOptions.FS = cloneAfterPowerLoss(original, 0, 0)
				flipBit(t, damagedOptions.FS, path, offset)
				store := openStore(t, damagedOptions)
				lost := findLostBodies(t, store, bodies)
				if owner, found := owners[path][offset]; found != (len(lost) == 1) || len(lost) > 1 || (found && lost[0].StorageID != owner.StorageID) {
					t.Fatalf("a flip at %s:%d (in a record: %t) lost %v", path, offset, found, getHashes(lost))
				}
				requireConsistent(t, store)
				closeStore(t, store)
			}
		}
	}
}

func TestTruncationKeepsEarlierBodies(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	store := openStore(t, makeOptions(memory))
	bodies := makeBodies(0, 5, 50)
	requireNoError(t, store.Put(bodies))
	path, _, end := locateBody(t, store, bodies[4])
	closeStore(t, store)
	content := readFile(t, memory, path)
	for length := range int(end) + 20 {
		truncated := cloneAfterPowerLoss(memory, 0, 0)
		requireNoError(t, truncated.Remove(path))
		overwriteBytes(t, truncated, path, 0, content[:length])
		requireRecovery(t, truncated, bodies[:min(len(bodies), max(0, length-identitySize)/(recordHeaderSize+50))])
	}
}

func TestCorruptCopyIsDroppedAndReplaced(t *testing.T) {
	t.Parallel()
	runOnFilesystems(t, func(t *testing.T, options Options) {
		var reported []body.StorageID
		options.OnCorrupt = func(id body.StorageID) { reported = append(reported, id) }
		store := openStore(t, options)
		detectors := []func(Body){
			func(value Body) {
				_, err := store.Read(value.StorageID)
				requireErrorIs(t, err, body.ErrCorrupt)
			},
			func(value Body) {
				requireNoError(t, store.Scrub(0, func(result ScrubResult) error {
					if result.Corrupt != (result.StorageID == value.StorageID) {
						t.Errorf("unexpected result %+v", result)
					}
					return nil
				}))
			},
			func(Body) {}, // Put replaces it unread.
		}
		bodies := append(makeBodies(0, 3, 500), makeBodies(3, 3, testLargeBodyBytes)...)
		requireNoError(t, store.Put(bodies))
		// Each write restores the last block from memory, so a further body keeps the others out of it.
		requireNoError(t, store.Put(makeBodies(6, 1, blockSize)))
		for index, value := range bodies {
			corruptBody(t, store, value)
			detectors[index%3](value)
			if isIndexed := store.Has(value.StorageID); isIndexed != (index%3 == 2) {
				t.Fatalf("body %d: isIndexed=%t", index, isIndexed)
			}
			requireNoError(t, store.Put([]Body{value}))
		}
		if !slices.Equal(reported, getHashes(slices.Concat(bodies[:2], bodies[3:5]))) {
			t.Fatalf("OnCorrupt reported %v, expected each body that was read once", reported)
		}
		closeStore(t, store)
		store = openStore(t, options)
		defer closeStore(t, store)
		requireBodies(t, store, bodies)
		requireConsistent(t, store)
	})
}

func TestCompactionErasesCorruptCopies(t *testing.T) {
	t.Parallel()
	options := makeOptions(vfs.NewMem())
	store := openStore(t, options)
	bodies := makeBodies(0, 100, 200)
	requireNoError(t, store.Put(bodies))
	corruptBody(t, store, bodies[0])
	corruptBody(t, store, bodies[1])
	_, err := store.Read(bodies[0].StorageID)
	requireErrorIs(t, err, body.ErrCorrupt)
	requireNoError(t, store.Compact(nil))
	closeStore(t, store)
	store = openStore(t, options)
	defer closeStore(t, store)
	if store.Has(bodies[0].StorageID) || store.Has(bodies[1].StorageID) {
		t.Fatal("a corrupt copy is indexed after compaction and restart")
	}
	requireBodies(t, store, bodies[2:])
}

func TestWrongBytesWithValidChecksumAreDetected(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeOptions(vfs.NewMem()))
	defer closeStore(t, store)
	bodies := makeBodies(0, 3, 100)
	requireNoError(t, store.Put([]Body{{StorageID: bodies[0].StorageID, Data: bodies[2].Data}, {StorageID: bodies[1].StorageID, Data: bodies[2].Data}}))
	requireNoError(t, store.Put(bodies[:1]))
	requireNoError(t, store.Scrub(0, func(ScrubResult) error { return nil }))
	if store.Has(bodies[1].StorageID) {
		t.Fatal("Scrub kept a copy that does not match its hash")
	}
	requireBodies(t, store, bodies[:1])
}

func TestUnreadableBlockLosesOnlyItsBodies(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	store := openStore(t, makeOptions(memory))
	bodies := makeBodies(0, 20, 1000)
	requireNoError(t, store.Put(bodies))
	unsealed := cloneAfterPowerLoss(memory, 0, 0)
	closeStore(t, store)
	store = openStore(t, makeOptions(errorfs.Wrap(unsealed, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, segmentSuffix) && operation.Offset < blockSize {
			return syscall.EIO
		}
		return nil
	}))))
	defer closeStore(t, store)
	requireBodies(t, store, bodies[5:])
	requireConsistent(t, store)
}

func TestMissingFileCountsAsCorrupt(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeOptions(vfs.NewMem()))
	defer closeStore(t, store)
	for _, value := range []Body{makeBody(0, 100), makeBody(1, testLargeBodyBytes)} {
		requireNoError(t, store.Put([]Body{value}))
		path, _, _ := locateBody(t, store, value)
		requireNoError(t, store.options.FS.Remove(path))
		_, err := store.Read(value.StorageID)
		requireErrorIs(t, err, body.ErrCorrupt)
	}
}

func FuzzDecoders(f *testing.F) {
	file := identity{fileID: 1}
	records := file.appendRecord(file.appendTo(nil), identitySize, makeBody(0, 30), false)
	var builder footerBuilder
	builder.addEntry(file.scanRecords(records)[0])
	f.Add(records)
	f.Add(bytes.Clone(builder.encoded))
	f.Add(builder.encodeFooter(file))
	f.Add([]byte(formatLargeName(entry{location: location{1, largeOffset, 5}})))
	f.Fuzz(func(t *testing.T, input []byte) {
		const footerOffset = 1 << 20
		_, _ = file.decodeFooter(nil, input, footerOffset)
		_ = file.verify(input)
		_, _ = parseLargeName(string(input))
		var scanned footerBuilder
		expected := file.scanRecords(input)
		for _, stored := range expected {
			start, end := stored.getExtent()
			if data, valid := file.decodeCopy(stored, input[start:end]); !valid || body.ComputeStorageID(data) != stored.id {
				t.Fatalf("scanned record %+v does not match its hash", stored)
			}
			scanned.addEntry(stored)
		}
		if actual, err := file.decodeFooter(nil, scanned.encodeFooter(file), int64(len(input))); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("footer decodes to %v (%v), expected %v", actual, err, expected)
		}
		// A valid checksum lets the input reach the entry parser.
		entries, _ := file.decodeFooter(nil, (&footerBuilder{encoded: bytes.Clone(input)}).encodeFooter(file), footerOffset)
		var previousEnd int64
		for _, stored := range entries {
			start, end := stored.getExtent()
			if start < previousEnd || end > footerOffset {
				t.Fatalf("entry %+v overlaps its predecessor or the footer", stored)
			}
			previousEnd = end
		}
	})
}

// A tenant may store the files of another store, for example as a backup.
func TestRecoveryAcceptsAValueThatEndsLikeAForeignSegment(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	options := makeOptions(memory)
	options.SegmentBytes, options.LargeBodyBytes = 0, 0
	store := openStore(t, options)
	defer closeStore(t, store)

	// The record ends at a block boundary, and is too long to be followed by zeros.
	footer := new(footerBuilder).encodeFooter(identity{nodeID: 3, fileID: 1})
	data := makeBody(0, 2*zeroFillWriteBytes-identitySize-recordHeaderSize).Data
	copy(data[len(data)-len(footer):], footer)
	bodies := []Body{{StorageID: body.ComputeStorageID(data), Data: data}}
	requireNoError(t, store.Put(bodies))

	options.FS = memory.CrashClone(vfs.CrashCloneCfg{})
	recovered := openStore(t, options)
	defer closeStore(t, recovered)
	requireBodies(t, recovered, bodies)
}
