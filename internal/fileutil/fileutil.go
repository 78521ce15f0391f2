// Package fileutil holds the file operations that the command-line tools share.
package fileutil

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// Lock creates the file at path if needed and waits for an exclusive advisory lock on it, which ends with the process at the latest.
func Lock(path string) (unlock func(), err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return func() { _ = file.Close() }, nil
}

// SyncDirectory makes the creations and renames in directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Exists reports whether there is a file of any type at path.
func Exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
