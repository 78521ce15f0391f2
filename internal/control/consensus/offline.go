package consensus

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OfflineStore is the store of a stopped replica, for tools that add records without log entries. No node uses it.
// Every replica of the group needs the same records, or the next scrub finds them diverged.
type OfflineStore struct{ *Store }

// OpenOfflineStore fails while a node uses the store. The caller closes DB.
func OpenOfflineStore(path string) (OfflineStore, error) {
	store := &Store{path: path, tables: checksummedFS{FS: vfs.Default}}
	store.options = makePebbleOptions(&store.tables, slog.Default(), offlineMemTableBytes)
	store.options.ErrorIfNotExists = true
	store.options.EnsureDefaults()
	_, err := verifyCurrentManifest(vfs.Default, path)
	if err == nil {
		guard := &manifestGuard{pebbleLogger: pebbleLogger{slog.Default()}, synced: &store.manifest}
		store.DB, err = guard.openDatabase(path, store.options)
	}
	if err != nil {
		return OfflineStore{}, fmt.Errorf("open store=%s: %w", path, err)
	}
	return OfflineStore{store}, nil
}

// CreateTable returns the writer of a table for DB.Ingest, with the options and page checksums of the store's own.
func (s OfflineStore) CreateTable(path string) (*sstable.Writer, error) {
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	options := s.options.MakeWriterOptions(len(s.options.Levels)-1, s.DB.TableFormat())
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

// CommitBatch makes batch durable, together with the new checksum of the records of checkedKinds.
func (s OfflineStore) CommitBatch(batch *pebble.Batch, checkedKinds []byte) (err error) {
	if s.checksum, s.lastCheckedKeys, err = verifyChecksum(s.DB, checkedKinds); err != nil {
		return err
	}
	applied, err := readAppliedRecord(s.DB)
	if err = errors.Join(err, s.updateChecksum(batch, checkedKinds)); err != nil {
		return err
	}
	applied.hasChecksum, applied.checksum = true, s.checksum
	if err := applied.writeTo(batch); err != nil {
		return err
	}
	return errors.Join(batch.Commit(pebble.NoSync), s.DB.Flush())
}
