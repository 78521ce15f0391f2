// Package segment stores immutable bodies, named by their storage ids, in one directory.
//
// Small bodies are appended to segment files in group commits, and each large body has a file of
// its own. An in-memory index holds only durable copies. The package starts no timer, and with an
// injected file system no goroutine. Every method is safe for concurrent use.
//
// Deletions are not logged. A deleted copy whose segment has not been compacted reappears after a
// restart, and the caller deletes it again. In exchange, no deletion can remove a later copy.
package segment

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/pace"
)

var (
	// ErrNotFound reports that the store has no durable copy of a body.
	ErrNotFound = errors.New("body not found")
	// ErrFull reports that the capacity limit or the filesystem has no room for new bodies.
	// Reads, deletions and compaction still work.
	ErrFull = errors.New("disk full")
	// ErrFailed reports that a write or an fsync failed. The store refuses Put and Compact until
	// it is opened again. Copies that were durable before remain readable.
	ErrFailed = errors.New("disk out of service")
	// ErrDirectoryChanged accompanies ErrFailed if the path no longer leads to the files that Open found.
	ErrDirectoryChanged = errors.New("data directory was removed, replaced or unmounted")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("store closed")
	// ErrWrongDirectory reports files of another cluster, node or format version.
	ErrWrongDirectory = errors.New("wrong data directory")
)

// Options configures a Store. Directory, ClusterID and NodeID are required.
type Options struct {
	FS        vfs.FS // default vfs.Default
	Directory string // created if it is missing
	ClusterID [16]byte
	NodeID    uint32
	// CapacityBytes limits Stats.DiskBytes for Put. With 0, only the filesystem limits it.
	CapacityBytes int64
	// SegmentBytes is the size at which a segment is sealed. The default is 64 MiB.
	SegmentBytes int64
	// LargeBodyBytes is the size from which a body gets its own file. By default, it is any above 1 MiB.
	LargeBodyBytes int
	// OnCorrupt, if set, is called after any method has dropped a corrupt copy, or found one unreadable.
	// It runs on that method's goroutine, and must not block or call the Store.
	OnCorrupt func(body.StorageID)
	Logger    *slog.Logger // default: discard
	// AsyncReader, if set, lets StartRead read from the disk.
	AsyncReader AsyncReader
	// AsyncSyncer, if set, syncs the group commits. Open and Close do not use it.
	AsyncSyncer AsyncSyncer
	// CPUThrottle, if set, slows List.
	CPUThrottle *pace.Throttle
}

// SizeClasses has the size of the largest body of each class of Stats.BodyBytesByClass.
var SizeClasses = [...]uint32{8 << 10, 64 << 10, 256 << 10, 512 << 10, 1 << 20, 4 << 20, body.MaxSize}

// Stats describes a Store at one moment.
type Stats struct {
	BodyCount     int64
	BodyBytes     int64 // sum of the sizes of the bodies
	DiskBytes     int64 // sum of the sizes of the files
	FreeBytes     int64 // room for new bodies, after the capacity limit and the compaction reserve
	CapacityBytes int64 // Options.CapacityBytes, or the size of the filesystem
	// ReclaimableBytes estimates what Compact would free now. Compact has no work when it is 0.
	ReclaimableBytes int64
	CommitCount      int64 // fsyncs of segments since Open
	CorruptCount     int64 // copies found corrupt or unreadable since Open
	Failure          error // wraps ErrFailed when the disk is out of service
	// BodyBytesByClass divides BodyBytes by SizeClasses.
	BodyBytesByClass [len(SizeClasses)]int64
}

// ScrubResult is the outcome of verifying one copy.
type ScrubResult struct {
	StorageID body.StorageID
	Size      int
	Corrupt   bool   // the copy was dropped, or is unreadable
	Cursor    uint32 // passing it to Scrub resumes at the start of this copy's file
}
