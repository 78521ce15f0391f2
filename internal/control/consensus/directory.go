package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus/wal"
)

// The data directory holds:
//
//	consensus.json          format version, cluster id and node id
//	consensus.lock
//	log/                    the write-ahead log, which also names the current store of each group
//	state/<group>-<store>/  one Pebble database per replica
//	archive/                log entries that a follower still needs; deleted at each start
//	outgoing/               checkpoints that are being sent; deleted at each start
//	staging/<group>/        the files of a snapshot that have arrived
//	damaged/                the logs and stores that were set aside
const (
	formatVersion         = 2 // of a new directory; see RaiseFormatVersion
	markerName            = "consensus.json"
	lockName              = "consensus.lock"
	logDirectoryName      = "log"
	stateDirectoryName    = "state"
	archiveDirectoryName  = "archive"
	outgoingDirectoryName = "outgoing"
	stagingDirectoryName  = "staging"
	damagedDirectoryName  = "damaged"
	storeNameFormat       = "%d-%016x"
	maxMarkerBytes        = 4096
)

type marker struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeID        uint32 `json:"node_id"`
	Checksum      uint32 `json:"checksum"`
}

func (m marker) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d/%s/%d", m.FormatVersion, m.ClusterID, m.NodeID))
}

func (m marker) withVersion(version int) marker {
	m.FormatVersion = version
	m.Checksum = m.computeChecksum()
	return m
}

// directory is a locked data directory.
type directory struct {
	fs       vfs.FS
	path     string
	identity marker
	lock     io.Closer
}

func lockDirectory(options Options) (*directory, error) {
	identity := marker{ClusterID: options.ClusterID, NodeID: options.NodeID}
	d := &directory{fs: options.FS, path: options.Directory, identity: identity.withVersion(formatVersion)}
	if err := d.makeDirectory(d.path); err != nil {
		return nil, err
	}
	var err error
	if d.lock, err = d.fs.Lock(d.join(lockName)); err != nil {
		return nil, fmt.Errorf("lock directory=%s, which another process may be using: %w", d.path, err)
	}
	return d, nil
}

func (d *directory) join(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

func (d *directory) getStorePath(groupID uint32, storeID uint64) string {
	return d.join(stateDirectoryName, fmt.Sprintf(storeNameFormat, groupID, storeID))
}

// makeDirectory durably creates path and its missing parents.
func (d *directory) makeDirectory(path string) error {
	parent := d.fs.PathDir(path)
	if _, err := d.fs.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := d.makeDirectory(parent); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return wal.SyncDirectory(d.fs, parent)
}

// checkMarker refuses a directory of a newer version, or of another cluster or node. A missing or corrupt marker
// is not an error, because the log files carry the same identity. Unless isCurrent, the caller writes the marker.
func (d *directory) checkMarker() (isCurrent bool, err error) {
	file, err := d.fs.Open(d.join(markerName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxMarkerBytes))
	if err = errors.Join(err, file.Close()); err != nil {
		return false, err
	}
	var found marker
	isIntact := json.Unmarshal(data, &found) == nil && found.Checksum == found.computeChecksum()
	switch maxVersion := release.GetFormatVersion(release.MaxFeatureLevel); {
	case !isIntact:
	case found.FormatVersion > maxVersion:
		err = fmt.Errorf("directory=%s has format_version=%d, but this program supports up to %d", d.path, found.FormatVersion, maxVersion)
	case found.ClusterID != d.identity.ClusterID || d.identity.NodeID != 0 && found.NodeID != d.identity.NodeID:
		err = fmt.Errorf("directory=%s belongs to cluster_id=%s node_id=%d, expected cluster_id=%s node_id=%d",
			d.path, found.ClusterID, found.NodeID, d.identity.ClusterID, d.identity.NodeID)
	case found.FormatVersion > d.identity.FormatVersion:
		d.identity = d.identity.withVersion(found.FormatVersion)
	}
	return isIntact && found == d.identity, err
}

// RaiseFormatVersion makes releases without featureLevel refuse the directory, because they could take its records
// for damage and set their stores aside. It never lowers the version. Calls must not overlap.
func (h *Host) RaiseFormatVersion(featureLevel uint32) error {
	version := release.GetFormatVersion(min(featureLevel, release.MaxFeatureLevel))
	if version <= h.directory.identity.FormatVersion {
		return nil
	}
	raised := *h.directory
	raised.identity = raised.identity.withVersion(version)
	err := raised.writeMarker()
	if err == nil {
		h.directory.identity = raised.identity
		h.formatVersion.Store(int64(version))
	}
	return err
}

// hasFeatureLevel3 reports that the node has seen a map of that level, in this or an earlier run. It takes no lock.
func (h *Host) hasFeatureLevel3() bool {
	return int(h.formatVersion.Load()) >= release.GetFormatVersion(release.FeatureLevel3)
}

// writeMarker replaces the marker by a rename, because an older release would accept and overwrite a torn one.
func (d *directory) writeMarker() error {
	temporaryPath := d.join(markerName + ".tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(d.identity), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(d.fs.Rename(temporaryPath, d.join(markerName)), wal.SyncDirectory(d.fs, d.path))
}

// removeUnusedStores deletes the stores that a crash left behind. A damaged store, or one whose group has lost its
// log or its current store, may be the only copy of something, and is set aside instead.
func (d *directory) removeUnusedStores(groups map[uint32]*logRecord) error {
	names, err := d.fs.List(d.join(stateDirectoryName))
	if err != nil {
		return err
	}
	for _, name := range names {
		var groupID uint32
		var storeID uint64
		if _, scanErr := fmt.Sscanf(name, storeNameFormat, &groupID, &storeID); scanErr != nil {
			continue
		}
		switch group := groups[groupID]; {
		case group != nil && group.storeID == storeID:
		case group != nil && !d.isMarkedDamaged(groupID, storeID) &&
			(group.kind == recordRemoval || d.hasStore(groupID, group.storeID)):
			err = errors.Join(err, d.fs.RemoveAll(d.getStorePath(groupID, storeID)))
		default:
			err = errors.Join(err, d.setAsideStore(groupID, storeID))
		}
	}
	return err
}

func (d *directory) hasStore(groupID uint32, storeID uint64) bool {
	_, err := d.fs.Stat(d.getStorePath(groupID, storeID))
	return err == nil
}
