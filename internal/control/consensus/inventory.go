package consensus

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/consensus/wal"
)

// AppliedKey is the key under which a store has the term and index of its last applied entry.
const AppliedKey = appliedKey

const offlineMemTableBytes = 64 << 20

// Inventory is everything that the directory of a stopped node holds of one group, in use or set aside.
type Inventory struct {
	StorePaths []string
	// LogFragments are the intact parts of the logs, verified and without checksums. Base.Term is 0 where the
	// preceding entry is unknown.
	LogFragments []protocol.Log
	// ReplicaID is the last one in the log, or 0.
	ReplicaID    uint64
	IsLogDamaged bool

	namedStoreIDs []uint64
}

// ReadInventory reads a directory that may be damaged anywhere, and changes none of its data.
// It uses the options Directory and ClusterID; NodeID 0 accepts any node.
func ReadInventory(options Options, groupID uint32) (*Inventory, error) {
	options.FS = vfs.Default
	if _, err := options.FS.Stat(options.Directory); err != nil {
		return nil, err
	}
	d, err := lockDirectory(options)
	if err != nil {
		return nil, err
	}
	defer d.lock.Close()
	if _, err := d.checkMarker(); err != nil {
		return nil, err
	}
	logPaths, logErr := d.listDamagedPaths(logDirectoryName)
	storePaths, storeErr := d.listDamagedPaths(getDamagedStoreName(groupID))
	inventory := &Inventory{StorePaths: storePaths, IsLogDamaged: len(logPaths) > 0}
	err = errors.Join(logErr, storeErr)
	for _, path := range append(logPaths, d.join(logDirectoryName)) {
		err = errors.Join(err, ignoreMissingFile(inventory.readLog(d, path, groupID)))
	}
	err = errors.Join(err, ignoreMissingFile(inventory.addCurrentStores(d, groupID)))
	for _, path := range inventory.StorePaths {
		err = errors.Join(err, ignoreMissingFile(inventory.readSavedLog(d, path)))
	}
	return inventory, err
}

// HasEntries reports whether the replica has received any state of its group.
func (i *Inventory) HasEntries() bool {
	return slices.ContainsFunc(i.LogFragments, func(log protocol.Log) bool { return log.Last().Index > 0 })
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directory) listDamagedPaths(name string) (paths []string, err error) {
	sequences, err := d.listDamagedSequences(name)
	for _, sequence := range sequences {
		paths = append(paths, d.getDamagedPath(name, sequence))
	}
	return paths, err
}

func (i *Inventory) readLog(d *directory, path string, groupID uint32) error {
	terms := map[uint64]uint64{} // by index, since the last gap
	addRecord := func(record *logRecord) error {
		if record.groupID != groupID {
			return nil
		}
		log := record.log
		if record.kind != recordAppend {
			i.ReplicaID, i.namedStoreIDs = record.replicaID, append(i.namedStoreIDs, record.storeID)
			terms = map[uint64]uint64{log.Base.Index: log.Base.Term}
		} else if len(log.Entries) > 0 {
			index := log.Entries[0].GetIndex() - 1
			if protocol.VerifyEntries(log.Entries[0]) == nil {
				log.Base = protocol.Position{Term: terms[index], Index: index}
			}
		}
		for _, entry := range log.Entries {
			terms[entry.GetIndex()] = entry.GetTerm()
		}
		if !i.addIntactEntries(log) {
			clear(terms)
		}
		return nil
	}
	return wal.ReadIntactFrames(d.fs, path, func(frame []byte) error { return decodeRecords(frame, addRecord) }, func() {
		i.IsLogDamaged = true
		clear(terms)
	})
}

// addIntactEntries adds one fragment for each run of intact entries in log.
func (i *Inventory) addIntactEntries(log protocol.Log) (isIntact bool) {
	fragments := []protocol.Log{{HardState: log.HardState, Base: log.Base}}
	isIntact, followsDamage := true, false
	for _, entry := range log.Entries {
		if protocol.VerifyEntries(entry) != nil {
			i.IsLogDamaged, isIntact, followsDamage = true, false, true
			continue
		}
		if followsDamage {
			fragments = append(fragments, protocol.Log{Base: protocol.Position{Index: entry.GetIndex() - 1}})
			followsDamage = false
		}
		last := &fragments[len(fragments)-1]
		last.Entries = append(last.Entries, protocol.RemoveChecksum(entry))
	}
	i.LogFragments = append(i.LogFragments, fragments...)
	return isIntact
}

// addCurrentStores omits a snapshot in transit, which is readable but incomplete. No log record names it.
func (i *Inventory) addCurrentStores(d *directory, groupID uint32) error {
	names, err := d.fs.List(d.join(stateDirectoryName))
	var paths, namedPaths []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		var foundGroupID uint32
		var storeID uint64
		if _, scanErr := fmt.Sscanf(name, storeNameFormat, &foundGroupID, &storeID); scanErr != nil || foundGroupID != groupID {
			continue
		}
		paths = append(paths, d.getStorePath(groupID, storeID))
		if slices.Contains(i.namedStoreIDs, storeID) {
			namedPaths = append(namedPaths, d.getStorePath(groupID, storeID))
		}
	}
	if len(namedPaths) > 0 {
		paths = namedPaths
	}
	i.StorePaths = append(i.StorePaths, paths...)
	return err
}

func (i *Inventory) readSavedLog(d *directory, storePath string) error {
	data, err := wal.ReadDamagedFile(d.fs, d.fs.PathJoin(storePath, savedLogName))
	if err != nil {
		return err
	}
	if !hasValidChecksum(data) {
		i.IsLogDamaged = true
		return nil
	}
	decoder := protocol.NewDecoder(data[crc32.Size:])
	i.addIntactEntries(decoder.ReadLog())
	return decoder.Err()
}

// IsProposal reports whether a host would pass entry to the state machine.
func IsProposal(entry *pb.Entry) bool {
	return entry.GetType() == pb.EntryNormal && len(entry.GetData()) > 0 && !isScrubEntry(entry.GetData())
}

// OpenOfflineDatabase opens a store outside a host: read-only and whatever its tables contain, or else a new one.
func OpenOfflineDatabase(filesystem vfs.FS, path string, isNew bool) (*pebble.DB, error) {
	options := makePebbleOptions(filesystem, slog.Default(), offlineMemTableBytes)
	options.ErrorIfExists, options.ReadOnly = isNew, !isNew
	options.DisableConsistencyCheck, options.DisableTableStats = true, true
	if !isNew {
		if _, err := verifyCurrentManifest(filesystem, path); err != nil {
			return nil, err
		}
	}
	return pebble.Open(path, options)
}
