package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/consensus/wal"
)

const (
	// savedLogName is the file, in a damaged store, with the replica's log. It also marks the store as damaged.
	savedLogName = "raft-log"
	// failedReadName is the empty file in a store of which a read has failed.
	failedReadName      = "failed-read"
	damagedFlushTimeout = 5 * time.Second
)

func getDamagedStoreName(groupID uint32) string { return fmt.Sprintf("group-%d", groupID) }

// getDamagedPath returns the path of an entry of the damaged directory: name, then name.1, name.2 and so on.
func (d *directory) getDamagedPath(name string, sequence int) string {
	if sequence > 0 {
		name += "." + strconv.Itoa(sequence)
	}
	return d.join(damagedDirectoryName, name)
}

// listDamagedSequences returns the sequence numbers of the entries called name, oldest first.
func (d *directory) listDamagedSequences(name string) (sequences []int, err error) {
	entries, err := d.fs.List(d.join(damagedDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		_, suffix, _ := strings.Cut(entry, ".")
		if sequence, _ := strconv.Atoi(suffix); d.getDamagedPath(name, sequence) == d.join(damagedDirectoryName, entry) {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, err
}

// setAside moves path to the damaged directory. It replaces no earlier entry, which may be the last copy of a record.
func (d *directory) setAside(path, name string) error {
	if _, err := d.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	sequences, err := d.listDamagedSequences(name)
	if err = errors.Join(err, d.makeDirectory(d.join(damagedDirectoryName))); err != nil {
		return err
	}
	if err := d.fs.Rename(path, d.getDamagedPath(name, slices.Max(append(sequences, -1))+1)); err != nil {
		return err
	}
	return errors.Join(wal.SyncDirectory(d.fs, d.join(damagedDirectoryName)), wal.SyncDirectory(d.fs, d.fs.PathDir(path)))
}

func (d *directory) setAsideStore(groupID uint32, storeID uint64) error {
	return d.setAside(d.getStorePath(groupID, storeID), getDamagedStoreName(groupID))
}

// pruneDamagedStores keeps only the group's newest damaged store. The caller has installed a replacement.
func (d *directory) pruneDamagedStores(groupID uint32) error {
	name := getDamagedStoreName(groupID)
	sequences, err := d.listDamagedSequences(name)
	for _, sequence := range sequences[:max(len(sequences)-1, 0)] {
		err = errors.Join(err, d.fs.RemoveAll(d.getDamagedPath(name, sequence)))
	}
	return err
}

func (d *directory) isMarkedDamaged(groupID uint32, storeID uint64) bool {
	_, err := d.fs.Stat(d.fs.PathJoin(d.getStorePath(groupID, storeID), savedLogName))
	return err == nil
}

// markFailedRead precedes the return of the error, at which Pebble may panic. Every start would repeat that compaction.
func (d *directory) markFailedRead(groupID uint32, storeID uint64) error {
	file, err := d.fs.Create(d.fs.PathJoin(d.getStorePath(groupID, storeID), failedReadName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

func (d *directory) hasFailedRead(groupID uint32, storeID uint64) bool {
	_, err := d.fs.Stat(d.fs.PathJoin(d.getStorePath(groupID, storeID), failedReadName))
	return err == nil
}

// markDamaged saves log in a store, because the write-ahead log drops the entries when the replica restarts empty.
func (d *directory) markDamaged(groupID uint32, storeID uint64, log protocol.Log) error {
	if !d.hasStore(groupID, storeID) {
		return nil
	}
	path := d.getStorePath(groupID, storeID)
	file, err := d.fs.Create(d.fs.PathJoin(path, savedLogName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(prependChecksum(protocol.AppendLog(nil, log)))
	return errors.Join(err, file.Sync(), file.Close(), wal.SyncDirectory(d.fs, path))
}

// recordDamage precedes the replacement of a damaged store by an empty one.
func (r *Replica) recordDamage(storeID uint64, log protocol.Log, cause error) {
	h := r.host
	r.logger.Error("setting aside the damaged store; the replica starts empty", "error", cause)
	h.metrics.damage.Inc()
	if err := h.directory.markDamaged(r.GroupID(), storeID, log); err != nil {
		r.logger.Error("saving the log of the damaged store failed", "error", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	r.scrub.isReplacing = true
}

// stopOnLogDamage has the apply task restart a replica with a damaged log entry. The caller holds Host.mutex.
func (r *Replica) stopOnLogDamage() {
	if r.node.GetLogDamage() == nil {
		return
	}
	r.node.Stop()
	if !r.machineStore.isDamaged.Swap(true) {
		r.applyTask.Schedule(0)
	}
}

// restartEmpty treats a store that was found damaged at run time like an empty disk.
func (r *Replica) restartEmpty(cause error) error {
	node := r.lock()
	node.Stop()
	log, logDamage := node.CopyLog(), node.GetLogDamage()
	r.host.unlock()
	ctx, cancel := context.WithTimeout(context.Background(), damagedFlushTimeout)
	defer cancel()
	// The memtables may hold entries that log no longer has.
	flushErr := r.machineStore.flushMemtables(ctx.Done())
	r.recordDamage(r.machineStore.id, log, errors.Join(errStoreDamaged, cause, logDamage, flushErr))
	store, err := r.host.createStore(r.GroupID())
	if err != nil {
		return errors.Join(errStoreDamaged, err)
	}
	r.lock()
	if r.isStopped {
		r.host.unlock()
		store.discard()
		return nil
	}
	r.nodeGeneration++
	r.abandonApplyQueue()
	store.Retain()
	r.replaceStore(store, protocol.Log{}, func() {})
	r.startNode(protocol.Recovered{})
	r.host.unlock()
	return r.switchMachineStore(store)
}
