package segment

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

// A slice of a large body is written while the next arrives, so that it needs little memory. Each write costs several
// thread wakeups, so a slice is as large as the disk scheduler allows, up to maxReceiveSliceBytes.
const maxReceiveSliceBytes = 4 << 20

// Body is one value to store. StorageID.Verify must accept Data: recovery recomputes all but the prefix of the id.
type Body struct {
	StorageID body.StorageID
	// Data lacks the bytes that ReceiveBody has written to file.
	Data []byte

	file        *largeFile
	checksum    uint32
	hasChecksum bool
	tree        body.Tree
	// isPlacedByHash is set if StorageID is known to equal the hash.
	isPlacedByHash bool
}

// ReceiveBody reads size bytes from source, and computes their hash, tree and checksum in the same pass. The caller
// may pass the result to Put once, which also reports the disk's errors, and must then call Release.
// The error wraps body.ErrCorrupt if all bytes were read, but they do not have the expected hash.
func (s *Store) ReceiveBody(source io.Reader, size int, expected body.StorageID) (value Body, err error) {
	value = Body{StorageID: expected, checksum: checksumBody(expected, nil), hasChecksum: true}
	var hasher body.Hasher
	totalSize := size
	receive := func(destination []byte) error {
		return body.ReadChunks(source, destination, func(chunk []byte, _ int) error {
			hasher.AddChunk(chunk)
			value.checksum = crc32.Update(value.checksum, castagnoli, chunk)
			return nil
		})
	}
	if size >= s.options.LargeBodyBytes {
		s.writeBarrier.RLock()
		value.file = s.createLargeFile(expected, size, diskqueue.Bulk)
		s.writeBarrier.RUnlock()
		sliceBytes := min(s.disk.GetSliceBytes(), maxReceiveSliceBytes)
		err = s.receiveSlices(value.file, size/sliceBytes, sliceBytes, receive)
		size %= sliceBytes
	}
	if value.Data = buffer.Get(size); err == nil {
		err = receive(value.Data)
	}
	if err == nil {
		var hash body.Hash
		hash, value.tree = hasher.Finish()
		value.isPlacedByHash, err = body.StorageID(hash) == expected, expected.VerifyHash(hash, totalSize)
	}
	if err != nil {
		value.Release()
		return Body{}, err
	}
	return value, nil
}

// receiveSlices does not wait for the disk, because other requests share the source's connection.
func (s *Store) receiveSlices(large *largeFile, sliceCount, sliceBytes int, receive func([]byte) error) (err error) {
	type slice struct{ blocks, pooled []byte }
	received := make(chan slice, sliceCount)
	writeSlices := func() {
		for next := range received {
			large.appendBlocks(next.blocks)
			buffer.Put(next.pooled)
		}
	}
	if s.options.FS == vfs.Default {
		large.writes.Go(writeSlices)
	} else {
		defer writeSlices() // An injected file system gets its calls in a reproducible order.
	}
	defer close(received)
	for ; sliceCount > 0; sliceCount-- {
		blocks, pooled := getAlignedBuffer(int64(sliceBytes))
		if err := receive(blocks); err != nil {
			return err
		}
		received <- slice{blocks, pooled}
	}
	return nil
}

// Release recycles a result of ReceiveBody, and removes its file unless Put has stored it.
func (b Body) Release() {
	if buffer.Put(b.Data); b.file != nil {
		b.file.store.writeBarrier.RLock()
		defer b.file.store.writeBarrier.RUnlock()
		b.file.discard()
	}
}

func (b Body) getChecksum() uint32 {
	if b.hasChecksum {
		return b.checksum
	}
	return checksumBody(b.StorageID, b.Data)
}

func (b Body) getTree() body.Tree {
	if b.tree == nil {
		_, b.tree = body.SumTree(b.Data)
	}
	return b.tree
}

// checksumBody is seeded from the id, so the intact bytes of another body do not match.
func checksumBody(id body.StorageID, data []byte) uint32 {
	return crc32.Update(binary.LittleEndian.Uint32(id[body.StorageIDSize-4:]), castagnoli, data)
}
