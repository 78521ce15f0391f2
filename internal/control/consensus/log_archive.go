package consensus

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// archiveFiles stores the segments of a replica's log archive. They are never synced, and a restart deletes them.
type archiveFiles struct {
	operations []func() // guarded by Host.mutex; the archive task runs them in order
	storeBytes atomic.Int64

	// Owned by the archive task.
	files     map[*protocol.Segment]segmentFile
	fileCount int
}

type segmentFile struct {
	path     string
	checksum uint64
}

func (r *Replica) enqueueArchiveOperation(operation func()) {
	r.archive.operations = append(r.archive.operations, operation)
	r.archiveTask.Schedule(0)
}

func (r *Replica) runArchiveTask() {
	r.host.mutex.Lock()
	operations := r.archive.operations
	r.archive.operations = nil
	r.host.mutex.Unlock()
	for _, operation := range operations {
		operation()
	}
}

func (o *replicaOutput) SaveSegment(segment *protocol.Segment, entries []*pb.Entry) {
	r := (*Replica)(o)
	r.enqueueArchiveOperation(func() {
		if err := r.writeSegment(segment, entries); err != nil {
			r.logger.Warn("archiving log entries failed, so a follower may need another snapshot", "error", err)
		}
	})
}

func (o *replicaOutput) LoadSegment(segment *protocol.Segment) {
	r := (*Replica)(o)
	r.enqueueArchiveOperation(func() {
		entries, err := r.readSegment(segment)
		if err != nil {
			r.logger.Warn("reading archived log entries failed, so a follower needs a snapshot", "error", err)
		}
		r.lock().CompleteSegmentLoad(segment, entries)
		r.host.unlock()
	})
}

func (o *replicaOutput) DeleteSegment(segment *protocol.Segment) {
	r := (*Replica)(o)
	r.enqueueArchiveOperation(func() { r.deleteSegment(segment) })
}

// EstimateStoreBytes returns the previous measurement and starts the next, which takes the database's mutex.
func (o *replicaOutput) EstimateStoreBytes() int64 {
	r := (*Replica)(o)
	r.enqueueArchiveOperation(r.measureStore)
	return r.GetStoreBytes()
}

// GetStoreBytes returns the size of the tables at the replica's start or at a recent compaction of its log. It takes no lock.
func (r *Replica) GetStoreBytes() int64 { return r.archive.storeBytes.Load() }

// measureStore rounds down to whole memtables, so that a simulation does not depend on the timing of a compaction.
func (r *Replica) measureStore() {
	if store := r.retainStore(); store != nil {
		byteCount := store.DB.Metrics().Total().TablesSize
		r.archive.storeBytes.Store(byteCount - byteCount%int64(r.host.options.MemTableBytes))
		store.Release()
		r.host.resizeBlockCache()
	}
}

func (r *Replica) writeSegment(segment *protocol.Segment, entries []*pb.Entry) error {
	a, d := &r.archive, r.host.directory
	data := protocol.AppendLog(nil, protocol.Log{Entries: entries})
	path := d.join(archiveDirectoryName, fmt.Sprintf("%d-%d", r.GroupID(), a.fileCount))
	a.files[segment] = segmentFile{path, xxhash.Sum64(data)}
	a.fileCount++
	if err := d.fs.MkdirAll(d.join(archiveDirectoryName), 0o700); err != nil {
		return err
	}
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

func (r *Replica) readSegment(segment *protocol.Segment) ([]*pb.Entry, error) {
	saved := r.archive.files[segment]
	file, err := r.host.options.FS.Open(saved.path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	if checksum := xxhash.Sum64(data); checksum != saved.checksum {
		return nil, fmt.Errorf("file=%s has checksum=%#x, expected %#x", saved.path, checksum, saved.checksum)
	}
	decoder := protocol.NewDecoder(data)
	entries := decoder.ReadLog().Entries
	if err := errors.Join(decoder.Err(), protocol.VerifyEntries(entries...)); err != nil {
		return nil, fmt.Errorf("file=%s: %w", saved.path, err)
	}
	return entries, nil
}

func (r *Replica) deleteSegment(segment *protocol.Segment) {
	_ = r.host.options.FS.Remove(r.archive.files[segment].path) // The next start deletes what remains.
	delete(r.archive.files, segment)
}

// closeArchive deletes the files of a replica whose tasks have stopped.
func (r *Replica) closeArchive() {
	for segment := range r.archive.files {
		r.deleteSegment(segment)
	}
}
