package consensustest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/wal"
)

// FlipLoggedBit flips a bit of each occurrence of pattern in the write-ahead log of a stopped host. The checksums of
// the frames stay valid, as after a fault of memory before the write.
func FlipLoggedBit(options consensus.Options, pattern []byte) (flipCount int, err error) {
	logOptions := wal.Options{
		FS: options.FS, Directory: options.FS.PathJoin(options.Directory, "log"), FileBytes: options.LogFileBytes,
		Owner: fmt.Sprintf("cluster_id=%s node_id=%d", options.ClusterID, options.NodeID),
	}
	flipped := slices.Clone(pattern)
	flipped[len(flipped)-1] ^= 1
	var frames [][]byte
	log, err := wal.Open(logOptions, func(frame []byte) error {
		flipCount += bytes.Count(frame, pattern)
		frames = append(frames, bytes.ReplaceAll(frame, pattern, flipped))
		return nil
	})
	if err != nil {
		return 0, err
	}
	directory := logOptions.Directory
	err = errors.Join(log.Close(), options.FS.RemoveAll(directory), options.FS.MkdirAll(directory, 0o700),
		wal.SyncDirectory(options.FS, options.Directory))
	if err != nil {
		return 0, err
	}
	if log, err = wal.Open(logOptions, func([]byte) error { return nil }); err != nil {
		return 0, err
	}
	for _, frame := range frames {
		err = errors.Join(err, log.Append(frame))
	}
	return flipCount, errors.Join(err, log.Close())
}
