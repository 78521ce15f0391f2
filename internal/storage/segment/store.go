package segment

import (
	"errors"

	"github.com/corvane/certkv/internal/body"
)

// Store is the body storage of one node.
type Store struct{}

// Open locks the directory, checks that it belongs to this cluster and node, loads the index and
// fsyncs whatever it recovered.
func Open(options Options) (*Store, error) { return nil, errors.ErrUnsupported }

// Put returns nil only when every body is durable. After an error, some may have been stored.
// An existing copy is compared with the new bytes and replaced if it is corrupt. Concurrent calls
// share a group commit. Put does not retain bodies or their data.
func (s *Store) Put(bodies []Body) error { return errors.ErrUnsupported }

// Read returns a body whose checksum matched. It fills destination if its capacity suffices, and
// otherwise (with nil, for example) a slice from buffer.Get. The error wraps ErrNotFound, or
// body.ErrCorrupt if the copy was damaged and has been dropped from the index.
func (s *Store) Read(hash body.Hash, destination []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// Size returns the size of a durable copy, without reading the disk.
func (s *Store) Size(hash body.Hash) (size int, found bool) { return 0, false }

// Has reports whether the store has a durable copy, without reading the disk.
func (s *Store) Has(hash body.Hash) bool { return false }

// Delete removes the copies that exist and returns their number. It does not fsync.
func (s *Store) Delete(hashes []body.Hash) (deletedCount int, err error) {
	return 0, errors.ErrUnsupported
}

// List returns, in ascending order, the hashes with the prefix. It includes every body that is
// present throughout the call, and does not read the disk.
func (s *Store) List(prefix body.Prefix) []body.Hash { return nil }

// Scrub re-hashes copies in disk order from cursor (0 is the start), drops the corrupt ones, and
// calls visit after each. visit runs without locks and may sleep; its error stops the scan and is returned.
func (s *Store) Scrub(cursor uint32, visit func(ScrubResult) error) error {
	return errors.ErrUnsupported
}

// Compact rewrites sparse segments, the active one included, and deletes them. It calls throttle,
// if not nil, before it copies each chunk of byteCount bytes. throttle may sleep; its error stops
// the compaction and is returned.
func (s *Store) Compact(throttle func(byteCount int) error) error { return errors.ErrUnsupported }

// Stats returns the current counters. It costs one statfs call.
func (s *Store) Stats() Stats { return Stats{} }

// Close waits for running writes, seals the active segment and releases the directory.
func (s *Store) Close() error { return errors.ErrUnsupported }
