package segment

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openWithImitatedFooter opens a directory of release 77eb4b2 with one body in each of 3 segments. The second segment
// ends with a footer that lists only the first segment's body.
func openWithImitatedFooter(t *testing.T) (Options, *Store, []Body) {
	options, bodies := makeOptions(vfs.NewMem()), makeBodies(1, 3, 100)
	var store *Store
	for _, value := range bodies {
		store = openStore(t, options)
		requireNoError(t, store.Put([]Body{value}))
		closeStore(t, store)
	}
	path := store.getPath(formatSegmentName(2))
	info, err := options.FS.Stat(path)
	requireNoError(t, err)
	var imitated footerBuilder
	imitated.addEntry(entry{bodies[0].StorageID, location{2, identitySize, 100}})
	file, err := options.FS.OpenReadWrite(path, writeCategory)
	requireNoError(t, err)
	_, err = file.WriteAt(imitated.encodeFooter(store.identity.withFileID(2)), info.Size())
	requireNoError(t, errors.Join(err, file.Close(), options.FS.Remove(store.getPath(verifiedFootersName))))
	return options, openStore(t, options), bodies
}

func TestCompactionKeepsTheRecordsThatAnOldImitatedFooterHides(t *testing.T) {
	t.Parallel()
	options, store, bodies := openWithImitatedFooter(t)
	for range 3 {
		requireNoError(t, store.Compact(nil))
	}
	requireBodies(t, store, bodies)
	closeStore(t, store)
	store = openStore(t, options)
	defer closeStore(t, store)
	requireBodies(t, store, bodies)
}

func TestScrubVerifiesOldFootersOnce(t *testing.T) {
	t.Parallel()
	options, store, bodies := openWithImitatedFooter(t)
	requireNoError(t, store.Scrub(0, func(ScrubResult) error { return nil }))
	requireBodies(t, store, bodies)
	closeStore(t, store)
	store = openStore(t, options)
	defer closeStore(t, store)
	requireBodies(t, store, bodies)
	if len(store.oldFooters.unverifiedIDs) > 0 {
		t.Fatalf("unverifiedIDs=%v after a scrub, expected none", store.oldFooters.unverifiedIDs)
	}
}
