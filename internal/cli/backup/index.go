package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	// The index maps hashPrefix|hash to the positions of all copies, and has markPrefix|position|hash for each body that is needed.
	hashPrefix    = 'h'
	markPrefix    = 'm'
	positionBytes = 12
)

// bodyIndex locates the repository's bodies. It is on a local disk, so memory does not grow with their number.
type bodyIndex struct {
	*scratchDatabase
	repository  *Repository
	packs       []*pack
	retirements []string
	// retirementErr is set if a retirement is damaged, so that any pack may be about to be deleted.
	retirementErr error
}

func (r *Repository) buildIndex(ctx context.Context) (_ *bodyIndex, err error) {
	index := &bodyIndex{repository: r}
	if index.packs, index.retirements, err = r.listPacks(ctx); isDamage(err) {
		index.retirementErr = err
	} else if err != nil {
		return nil, err
	}
	if index.scratchDatabase, err = openScratchDatabase(r.options.ScratchDirectory); err != nil {
		return nil, err
	}
	if err := index.loadTables(ctx); err != nil {
		index.close()
		return nil, err
	}
	return index, nil
}

func (x *bodyIndex) listObjects(includesRetired bool) (objects []objectstore.Object) {
	for _, indexed := range x.packs {
		if includesRetired || !indexed.isRetired {
			objects = append(objects, indexed.Object)
		}
	}
	return objects
}

func (x *bodyIndex) loadTables(ctx context.Context) error {
	startedCount := 0
	prepare := func(source *pack) pipeline.Job[[]location] {
		packIndex := startedCount
		startedCount++
		return pipeline.Job[[]location]{
			SizeBytes: min(source.Size, 2*maxPackBodyCount*tableEntryBytes),
			Run:       func() ([]location, error) { return x.repository.readTable(ctx, source, packIndex) },
		}
	}
	for locations, err := range pipeline.MapInOrder(ctx, iterateSlice(x.packs), 4*storeConcurrency, prepare) {
		if err == nil {
			err = x.addLocations(locations...)
		}
		if err != nil {
			return err
		}
	}
	return x.flushMemtable() // A lookup in a table is several times as fast as one in a large memtable.
}

func (x *bodyIndex) addLocations(locations ...location) error {
	batch := x.database.NewBatch()
	for _, added := range locations {
		// Pebble's default merge concatenates the values.
		if err := batch.Merge(append([]byte{hashPrefix}, added.hash[:]...), appendPosition(nil, added), nil); err != nil {
			return err
		}
	}
	return x.commitBatch(batch)
}

func appendPosition(destination []byte, source location) []byte {
	for _, field := range [...]int64{int64(source.packIndex), source.offset, source.size} {
		destination = binary.BigEndian.AppendUint32(destination, uint32(field))
	}
	return destination
}

func parsePosition(hash body.Hash, position []byte) location {
	getField := func(index int) int64 { return int64(binary.BigEndian.Uint32(position[4*index:])) }
	return location{hash, int(getField(0)), getField(1), getField(2)}
}

// findCopies returns the preferred copy first: the last one that is in no retired pack.
func (x *bodyIndex) findCopies(hash body.Hash) (copies []location, err error) {
	positions, closer, err := x.database.Get(append([]byte{hashPrefix}, hash[:]...))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	for position := range slices.Chunk(positions, positionBytes) {
		if found := parsePosition(hash, position); x.packs[found.packIndex].isRetired {
			copies = append(copies, found)
		} else {
			copies = slices.Insert(copies, 0, found)
		}
	}
	return copies, nil
}

func (x *bodyIndex) findBody(hash body.Hash) (found location, isFound bool, err error) {
	copies, err := x.findCopies(hash)
	if len(copies) == 0 {
		return found, false, err
	}
	return copies[0], true, nil
}

// findBodies omits the hashes that are in no pack.
func (x *bodyIndex) findBodies(hashes []body.Hash) (locations []location, err error) {
	for _, hash := range hashes {
		if found, isFound, err := x.findBody(hash); err != nil {
			return nil, err
		} else if isFound {
			locations = append(locations, found)
		}
	}
	return locations, nil
}

// isStored reports whether a new backup may depend on the repository's copy of a body.
func (x *bodyIndex) isStored(hash body.Hash) (bool, error) {
	found, isFound, err := x.findBody(hash)
	return isFound && !x.packs[found.packIndex].isRetired, err
}

func buildMarkKey(marked location) []byte {
	return append(appendPosition([]byte{markPrefix}, marked), marked.hash[:]...)
}

// markDocuments marks the bases and deltas of backup as needed.
func (x *bodyIndex) markDocuments(backup *Backup) error {
	var hashes []body.Hash
	for _, source := range backup.chunks {
		hashes = append(hashes, source.Base, source.Delta)
	}
	locations, err := x.findBodies(hashes)
	batch := x.database.NewBatch()
	for index := 0; err == nil && index < len(locations); index++ {
		err = batch.Set(buildMarkKey(locations[index]), nil, nil)
	}
	return cmp.Or(err, x.commitBatch(batch))
}

// markBodies marks the bodies of backup as needed, and reports the keys whose body is in no pack to meter.
func (x *bodyIndex) markBodies(ctx context.Context, backup *Backup, meter *meter) error {
	backup.reportDamage(meter)
	prepare := func(source chunk) pipeline.Job[struct{}] {
		return pipeline.Job[struct{}]{Run: func() (struct{}, error) { return struct{}{}, x.markChunk(ctx, source, meter) }}
	}
	for _, err := range pipeline.MapInOrder(ctx, iterateSlice(backup.chunks), storeConcurrency, prepare) {
		if err != nil {
			return err
		}
	}
	_, _, err := x.repository.readCatalog(ctx, backup)
	return err
}

func (x *bodyIndex) markChunk(ctx context.Context, source chunk, meter *meter) error {
	heads, err := x.readHeads(ctx, source)
	if err == nil {
		err = x.checkTableEntries(source.Base, source.Delta)
	}
	if errors.Is(err, errUndecodable) {
		meter.reportFailure("%v", err)
		return nil
	} else if err != nil {
		return err
	}
	batch := x.database.NewBatch()
	for _, saved := range heads {
		found, isFound, err := x.findBody(saved.Hash)
		if isFound {
			err = batch.Set(buildMarkKey(found), nil, nil)
		} else if err == nil {
			meter.reportFailure("no pack has the value of key %q of tenant %016x", saved.Key, saved.TenantID)
		}
		if err != nil {
			return err
		}
	}
	meter.keyCount.Add(int64(len(heads)))
	return x.commitBatch(batch)
}

// listMarked yields the marked bodies of each pack that has any.
func (x *bodyIndex) listMarked(yield func([]location, error) bool) {
	marks, err := x.database.NewIter(&pebble.IterOptions{LowerBound: []byte{markPrefix}})
	if err != nil {
		yield(nil, err)
		return
	}
	defer marks.Close()
	var locations []location
	for marks.First(); marks.Valid(); marks.Next() {
		next := parsePosition(body.Hash(marks.Key()[1+positionBytes:]), marks.Key()[1:])
		if len(locations) > 0 && locations[0].packIndex != next.packIndex {
			if !yield(locations, nil) {
				return
			}
			locations = nil
		}
		locations = append(locations, next)
	}
	if len(locations) > 0 || marks.Error() != nil {
		yield(locations, marks.Error())
	}
}
