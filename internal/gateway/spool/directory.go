// Package spool holds bodies during their transfer: in memory if that is fast, and otherwise in temporary files.
package spool

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/fairshare"
)

// maxDirectoryBytes has room for about 600 uploads of the largest value.
const maxDirectoryBytes = 16 << 30

// Directory divides a bounded space for temporary files among the tenants. It is safe for concurrent use.
type Directory struct {
	path  string
	space *fairshare.Pool
}

// newDirectory returns a directory whose files total at most capacityBytes.
func newDirectory(path string, capacityBytes int64) *Directory {
	return &Directory{path, fairshare.NewPool(capacityBytes)}
}

// OpenDefaultDirectory uses up to half of the free space of $TMPDIR. Without that variable it prefers /var/tmp,
// because /tmp is often in memory.
func OpenDefaultDirectory() (directory *Directory, err error) {
	paths := []string{"/var/tmp", "/tmp"}
	if path := os.Getenv("TMPDIR"); path != "" {
		paths = []string{path}
	}
	for _, path := range paths {
		var status unix.Statfs_t
		file, pathErr := createUnlinkedFile(path)
		if pathErr == nil {
			pathErr = errors.Join(file.Close(), unix.Statfs(path, &status))
		}
		if pathErr == nil {
			return newDirectory(path, min(countAvailableBytes(&status)/2, maxDirectoryBytes)), nil
		}
		err = errors.Join(err, pathErr)
	}
	return nil, fmt.Errorf("slow uploads need temporary files; set TMPDIR to a writable directory: %w", err)
}

// countAvailableBytes does not use Bsize, which is the preferred size of a transfer, and larger on NFS and FUSE.
func countAvailableBytes(status *unix.Statfs_t) int64 { return int64(status.Bavail) * status.Frsize }

// GetFreeBytes returns the space that no spool has reserved.
func (d *Directory) GetFreeBytes() int64 { return d.space.GetCapacity() - d.space.GetUsed() }

// createUnlinkedFile returns a file whose space is freed when it is closed, also by a crash.
func createUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "certkv-upload-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
