package consensus

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Below feature level 3, a snapshot is the sequence of a store's records, because earlier releases receive no files.

const snapshotTableBytes = 32 << 20

// recordReader reads the keys and values of one view of a store. The host's own keys carry the snapshot's metadata.
type recordReader struct {
	store    *Store
	options  *Options
	iterator *pebble.Iterator
}

func (r *recordReader) readChunk([]uint64) (data []byte, isLast bool, err error) {
	if r.iterator == nil {
		if r.iterator, err = r.store.DB.NewIter(nil); err != nil {
			return nil, false, err
		}
		r.iterator.First()
	}
	r.options.RecoveryThrottle.Run(func(work *pace.Work) {
		_, err = visitRecords(r.iterator, int64(r.options.SnapshotChunkBytes), work, func(key, value []byte) { data = appendRecord(data, key, value) })
	})
	r.store.isDamagedBy(err)
	return data, !r.iterator.Valid(), err
}

func (r *recordReader) close() {
	if r.iterator != nil {
		_ = r.iterator.Close() // readChunk has reported its error.
	}
}

func (r *Replica) storeRecords(chunk *protocol.Chunk) (err error) {
	s := &r.incoming
	if chunk.Sequence == 0 {
		if s.store, err = r.host.createStore(r.GroupID()); err != nil {
			return err
		}
	}
	return s.loader.writeChunk(s.store, chunk, r.host.options.RecoveryThrottle)
}

// tableLoader fills an empty store with sorted records. It writes them as tables of the last level, so
// they pass through no memtable and no compaction.
type tableLoader struct {
	writer *sstable.Writer // nil between tables
	path   string
}

func (l *tableLoader) writeChunk(store *Store, chunk *protocol.Chunk, throttle *pace.Throttle) (err error) {
	throttle.Run(func(work *pace.Work) { err = l.writeRecords(store, chunk.Data, work) })
	if err != nil {
		return err
	}
	if l.writer == nil || !chunk.IsLast && l.writer.Raw().EstimatedSize() < snapshotTableBytes {
		return nil
	}
	if err := l.closeTable(); err != nil {
		return err
	}
	return store.DB.Ingest(context.Background(), []string{l.path})
}

func (l *tableLoader) writeRecords(store *Store, encoded []byte, work *pace.Work) error {
	for decoder := protocol.NewDecoder(encoded); decoder.HasMore(); work.CountStep() {
		key, value := decoder.ReadBytes(), decoder.ReadBytes()
		if err := decoder.Err(); err != nil {
			return err
		}
		if err := l.writeRecord(store, key, value); err != nil {
			return err
		}
	}
	return nil
}

func (l *tableLoader) writeRecord(store *Store, key, value []byte) error {
	if l.writer == nil {
		// The table is in the store's directory, so it is removed with an unfinished store.
		filesystem := store.options.FS
		l.path = filesystem.PathJoin(store.path, "incoming.sst")
		file, err := filesystem.Create(l.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: store.options.BytesPerSync})
		options := store.options.MakeWriterOptions(len(store.options.Levels)-1, store.DB.TableFormat())
		l.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	return l.writer.Set(key, value)
}

func (l *tableLoader) closeTable() error {
	writer := l.writer
	l.writer = nil
	if writer == nil {
		return nil
	}
	return writer.Close()
}
