package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// One call reads with at most this many iterators at once, each of which gets at least minReaderKeyCount keys.
	maxReaderCount    = 16
	minReaderKeyCount = 4
)

// readHeads sets heads[index] to the stored head of keys[index] for each of indexes, which it reorders.
// Once the store has waited for the disk, it reads the remaining keys concurrently, so that their waits overlap.
func (s *Snapshot) readHeads(keys, heads [][]byte, indexes []int) error {
	slices.SortFunc(indexes, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	s.Iterator.SetBounds(nil, nil)
	reader, diskReadCount := headReader{iterator: s.Iterator, codec: &s.codec}, s.store.GetDiskReadCount()
	for position, index := range indexes {
		if rest := indexes[position:]; len(rest) > minReaderKeyCount && s.store.GetDiskReadCount() != diskReadCount {
			return readHeadsConcurrently(s.Iterator, keys, heads, rest)
		}
		var err error
		if heads[index], err = reader.readHead(keys[index]); err != nil {
			return err
		}
	}
	return nil
}

func readHeadsConcurrently(original *pebble.Iterator, keys, heads [][]byte, indexes []int) error {
	var readers errgroup.Group
	for part := range slices.Chunk(indexes, max(minReaderKeyCount, (len(indexes)+maxReaderCount-1)/maxReaderCount)) {
		iterator, err := original.Clone(pebble.CloneOptions{})
		if err != nil {
			return errors.Join(err, readers.Wait())
		}
		readers.Go(func() (err error) {
			reader := headReader{iterator: iterator, codec: new(store.HeadCodec)}
			for _, index := range part {
				if heads[index], err = reader.readHead(keys[index]); err != nil {
					break
				}
			}
			return errors.Join(err, iterator.Close())
		})
	}
	return readers.Wait()
}

type headReader struct {
	iterator    *pebble.Iterator
	codec       *store.HeadCodec
	copies      store.Arena
	databaseKey []byte
}

// readHead returns nil for an absent key.
func (r *headReader) readHead(key []byte) ([]byte, error) {
	r.databaseKey = store.AppendHeadKey(slices.Grow(r.databaseKey[:0], 128), key)
	if !r.iterator.SeekPrefixGE(r.databaseKey) { // The default comparer's prefix is the whole key.
		return nil, r.iterator.Error()
	}
	record, err := r.iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return r.copies.Clone(r.codec.Decode(key, record)), nil
}
