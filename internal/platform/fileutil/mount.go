package fileutil

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// ResolvePath returns the absolute form of path without symbolic links. Its last elements need not exist.
func ResolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		resolved, err = ResolvePath(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}

// FindMountPoint returns the highest directory on the device that holds, or would hold, a resolved path.
// It ignores bind mounts within one device, with which systemd makes a state directory writable.
func FindMountPoint(path string) (mountPoint string, err error) {
	for child := (syscall.Stat_t{}); path != mountPoint; path = filepath.Dir(path) {
		var status syscall.Stat_t
		switch err := syscall.Stat(path, &status); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return "", &fs.PathError{Op: "stat", Path: path, Err: err}
		case mountPoint != "" && status.Dev != child.Dev:
			return mountPoint, nil
		default:
			mountPoint, child = path, status
		}
	}
	return mountPoint, nil
}

// IsInside reports whether path is below directory. Both are resolved; an empty one contains nothing.
func IsInside(path, directory string) bool {
	return directory != "" && path != directory && strings.HasPrefix(path, strings.TrimSuffix(directory, "/")+"/")
}

// MakeDirectory creates a resolved path and its missing parents durably.
func MakeDirectory(path string) error {
	if Exists(path) {
		return nil
	}
	if err := MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// ListData returns the entries of directory, except those of a new filesystem. A missing directory has none.
func ListData(directory string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "lost+found" }), err
}
