package reconcile

import (
	"context"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Small bodies that were put together are adjacent on every member's disk, but their ids are not. In a large placement group,
// a chunk of consecutive ids would need one read for each. So the chunks follow a source's disk, and the new copies do too.

const (
	// Fewer bodies fill so few chunks that each has many adjacent ones.
	minOrderedBodyCount = 4096
	// maxOrderedChunkCount bounds a request to 8 MiB. The pull of each page may read the source's whole disk.
	maxOrderedChunkCount = 256
	minPositionsTimeout  = 2 * time.Second
	// The source looks up each body under a throttle. A pull without the answer takes far longer than this.
	positionsTimeoutPerBody = 200 * time.Microsecond
)

// orderChunksByDisk returns chunks of the same references. No result of a pull depends on their order.
func (r *Reconciler) orderChunksByDisk(ctx context.Context, chunks [][]reference) [][]reference {
	current := r.config.GetMap()
	if !current.HasFeatureLevel(release.FeatureLevel3) { // An older source would send the bodies.
		return chunks
	}
	var pages [][][]reference // consecutive chunks of one placement group
	for len(chunks) > 0 {
		prefix, count := chunks[0][0].id.Prefix(current.PrefixLength), 1
		for count < min(len(chunks), maxOrderedChunkCount) && prefix.Contains(chunks[count][0].id) {
			count++
		}
		pages, chunks = append(pages, chunks[:count]), chunks[count:]
	}
	r.config.Runtime.RunAll(len(pages), maxConcurrentChunks, func(index int) {
		if references := slices.Concat(pages[index]...); len(references) >= minOrderedBodyCount {
			pages[index] = splitIntoChunks(r.sortByPosition(ctx, references), current.PrefixLength)
		}
	})
	return slices.Concat(pages...)
}

// sortByPosition returns references unchanged if the source does not answer.
func (r *Reconciler) sortByPosition(ctx context.Context, references []reference) []reference {
	sourceIDs := r.listSources(references[0].id, healthySources, nil)
	if len(sourceIDs) == 0 {
		return references
	}
	request := &wire.FetchBodiesRequest{StorageIds: concatenateIDs(references), IsRepair: true, IsPositionQuery: true}
	timeout := minPositionsTimeout + time.Duration(len(references))*positionsTimeoutPerBody
	response, _, err := r.config.Source.FetchBodies(ctx, sourceIDs[0], request, timeout)
	if err != nil || len(response.Positions) != len(references) {
		r.config.Logger.Debug("cannot order a pull", "source_node_id", sourceIDs[0], "error", err)
		return references
	}
	work := r.config.CPUThrottle.StartWork()
	defer work.Pause()
	sorted := make([]reference, len(references))
	for rank, index := range sortIndexesByKey(response.Positions, &work) {
		work.CountComparison()
		sorted[rank] = references[index]
	}
	return sorted
}

// sortIndexesByKey returns the indexes of keys in the order of their values. It is a radix sort, because comparisons took a tenth of a repair.
func sortIndexesByKey(keys []uint64, work *pace.Work) []int32 {
	const digitBits = 16
	indexes, sorted := make([]int32, len(keys)), make([]int32, len(keys))
	for index := range indexes {
		indexes[index] = int32(index)
	}
	starts := make([]int32, 1<<digitBits+1)
	for shift := 0; shift < 64; shift += digitBits {
		clear(starts)
		for _, key := range keys {
			starts[int(uint16(key>>shift))+1]++
		}
		for digit := 1; digit < len(starts); digit++ {
			starts[digit] += starts[digit-1]
		}
		for _, index := range indexes {
			work.CountComparison()
			start := &starts[uint16(keys[index]>>shift)]
			sorted[*start] = index
			*start++
		}
		indexes, sorted = sorted, indexes
	}
	return indexes
}
