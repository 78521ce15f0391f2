package segment

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
)

func choosePrefix(value Body, prefix uint16) Body {
	value.StorageID = body.Sum(value.Data).GetStorageID(body.ChoosePlacement(prefix))
	return value
}

func requireMarkerVersion(t *testing.T, store *Store, version uint32) {
	t.Helper()
	if content := readFile(t, store.options.FS, store.getPath(markerName)); !bytes.Equal(content, store.encodeMarker(version)) {
		t.Fatalf("marker=%x, expected version %d", content, version)
	}
}

func TestChosenPrefixesOutlastAPowerLossAndAScrub(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	options := makeOptions(memory)
	options.SegmentBytes, options.LargeBodyBytes = 0, 0
	store := openStore(t, options)
	defer closeStore(t, store)
	bodies := []Body{makeBody(1, 100), makeBody(2, body.MaxChosenSize+1)}
	requireNoError(t, store.Put(bodies))
	requireMarkerVersion(t, store, formatVersion) // An older release can still open the directory.

	bodies = append(bodies, choosePrefix(bodies[0], 0), choosePrefix(bodies[0], 0xffff), choosePrefix(makeBody(3, 0), 7),
		choosePrefix(makeBody(4, body.MaxChosenSize), 0xffff), makeBody(5, 100), makeBody(6, 1<<prefixShift))
	requireNoError(t, store.Put(bodies[2:]))
	options.FS = memory.CrashClone(vfs.CrashCloneCfg{})
	for range 2 { // The second start reads the footer that the first one wrote.
		recovered := openStore(t, options)
		requireMarkerVersion(t, recovered, prefixFormatVersion)
		requireNoError(t, recovered.Scrub(0, func(ScrubResult) error { return nil }))
		requireBodies(t, recovered, bodies)
		closeStore(t, recovered)
	}
}

func TestFlippedBitInARecordHeaderRenamesNoBody(t *testing.T) {
	t.Parallel()
	file, value := identity{nodeID: 1, fileID: 1}, choosePrefix(makeBody(1, 100), 0x1234)
	content := file.appendRecord(file.appendTo(nil), identitySize, value, true)
	if entries := file.scanRecords(content); len(entries) != 1 || entries[0].id != value.StorageID {
		t.Fatalf("entries=%v, expected id %s", entries, value.StorageID)
	}
	for bit := range 8 * recordHeaderSize {
		damaged := bytes.Clone(content)
		damaged[identitySize+bit/8] ^= 1 << (bit % 8)
		if entries := file.scanRecords(damaged); len(entries) > 0 {
			t.Errorf("bit=%d: entries=%v, expected none", bit, entries)
		}
	}
}
