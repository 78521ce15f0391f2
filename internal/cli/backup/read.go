package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/cluster/body"
)

// maxGapBytes of unneeded content between two bodies cost less than another request.
const maxGapBytes = 64 << 10

// readHashes is readBodies for the bodies with hashes. It reads other copies in place of a damaged one.
func (x *bodyIndex) readHashes(ctx context.Context, hashes []body.Hash) (map[body.Hash][]byte, error) {
	locations, err := x.findBodies(hashes)
	if err != nil {
		return nil, err
	}
	values, err := x.readBodies(ctx, locations)
	if err != nil {
		return nil, err
	}
	var otherCopies []location
	for _, preferred := range slices.Compact(locations) {
		if _, isIntact := values[preferred.hash]; !isIntact {
			copies, err := x.findCopies(preferred.hash)
			if err != nil {
				return nil, err
			}
			otherCopies = append(otherCopies, copies[1:]...)
		}
	}
	otherValues, err := x.readBodies(ctx, otherCopies)
	maps.Copy(values, otherValues)
	return values, err
}

// verifyStored is isStored, but also reads the body, and retires its pack if it is damaged.
func (x *bodyIndex) verifyStored(ctx context.Context, hash body.Hash) (bool, error) {
	found, isFound, err := x.findBody(hash)
	if !isFound || x.packs[found.packIndex].isRetired {
		return false, err
	}
	values, err := x.readBodies(ctx, []location{found})
	if err == nil && len(values) == 0 {
		_, err = x.repository.retirePacks(ctx, []string{x.packs[found.packIndex].Name})
	}
	return len(values) > 0, err
}

// readBodies sorts locations, and reads neighbors with one request. It omits the bodies that are gone or damaged.
func (x *bodyIndex) readBodies(ctx context.Context, locations []location) (map[body.Hash][]byte, error) {
	slices.SortFunc(locations, func(a, b location) int {
		return cmp.Or(a.packIndex-b.packIndex, cmp.Compare(a.offset, b.offset), cmp.Compare(a.size, b.size))
	})
	values := make(map[body.Hash][]byte, len(locations))
	for len(locations) > 0 {
		first, count := locations[0], 0
		end := first.offset
		for ; count < len(locations) && locations[count].packIndex == first.packIndex && locations[count].offset <= end+maxGapBytes; count++ {
			end = locations[count].offset + locations[count].size
		}
		if err := x.readIntactNeighbors(ctx, locations[:count], values); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		locations = locations[count:]
	}
	return values, nil
}

func (x *bodyIndex) readNeighbors(ctx context.Context, neighbors []location, values map[body.Hash][]byte) error {
	start, last := neighbors[0].offset, neighbors[len(neighbors)-1]
	content := make([]byte, last.offset+last.size-start)
	if len(content) > 0 {
		if err := x.repository.readPackRange(ctx, x.packs[neighbors[0].packIndex], start, content); err != nil {
			return err
		}
	}
	isSparse := sumSizes(neighbors) < int64(len(content))/2
	for _, neighbor := range neighbors {
		value := content[neighbor.offset-start:][:neighbor.size]
		if isSparse { // The gaps would stay in memory.
			value = slices.Clone(value)
		}
		if _, isRead := values[neighbor.hash]; !isRead && body.Sum(value) == neighbor.hash {
			values[neighbor.hash] = value
		}
	}
	return nil
}

// readIntactNeighbors splits failed reads in halves, because a bad sector leaves the other bodies of its pack readable.
// The order is breadth-first, so that the large intact ranges are read before the pack can exceed its failure limits.
func (x *bodyIndex) readIntactNeighbors(ctx context.Context, neighbors []location, values map[body.Hash][]byte) error {
	for queue := [][]location{neighbors}; len(queue) > 0; queue = queue[1:] {
		next := queue[0]
		err := x.readNeighbors(ctx, next, values)
		if err != nil && !errors.Is(err, errUnreadable) {
			return err
		}
		if err != nil && len(next) > 1 && !x.packs[next[0].packIndex].exceedsFailureLimits() {
			queue = append(queue, next[:len(next)/2], next[len(next)/2:])
		}
	}
	return nil
}

func sumSizes(locations []location) (sizeBytes int64) {
	for _, counted := range locations {
		sizeBytes += counted.size
	}
	return sizeBytes
}

func discardBody(body.Hash, []byte) error { return nil }

// verifyBodies reads groups concurrently, and passes each intact body to consume in order. It reports the others to
// meter and retires their packs, so that later operations prefer or make another copy.
func (x *bodyIndex) verifyBodies(
	ctx context.Context, groups iter.Seq2[[]location, error], meter *meter, consume func(body.Hash, []byte) error,
) (err error) {
	damagedPacks := map[string]bool{}
	defer func() {
		if len(damagedPacks) > 0 {
			_, retirementErr := x.repository.retirePacks(ctx, slices.Collect(maps.Keys(damagedPacks)))
			err = errors.Join(err, retirementErr)
		}
	}()
	type loadedGroup struct {
		locations []location
		values    map[body.Hash][]byte
	}
	prepare := func(locations []location) pipeline.Job[loadedGroup] {
		sizeBytes := sumSizes(locations)
		meter.waitForRate(ctx, 0, sizeBytes)
		return pipeline.Job[loadedGroup]{SizeBytes: max(sizeBytes, targetPackBytes), Run: func() (loadedGroup, error) {
			values, err := x.readBodies(ctx, locations)
			return loadedGroup{locations, values}, err
		}}
	}
	for group, err := range pipeline.MapInOrder(ctx, groups, storeConcurrency, prepare) {
		if err != nil {
			return err
		}
		for _, source := range group.locations {
			value, isIntact := group.values[source.hash]
			meter.countValue(len(value))
			if name := x.packs[source.packIndex].Name; !isIntact || source.hash == x.packs[source.packIndex].repairedHash {
				meter.reportFailure("value %s in %s is missing or damaged", source.hash, name)
				damagedPacks[name] = true
			} else if err := consume(source.hash, value); err != nil {
				return err
			}
		}
	}
	return nil
}
