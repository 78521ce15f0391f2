// Package fileutil holds the file operations that the command-line tools share.
package fileutil

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/corvane/certkv/internal/platform/interrupt"
)

// Lock creates the file at path if needed and waits for an exclusive advisory lock on it, which ends with the process at the latest.
func Lock(path string) (unlock func(), err error) {
	file, err := openLocked(path, syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	return func() { _ = file.Close() }, nil
}

// ErrInUse means that another process has locked a file.
var ErrInUse = errors.New("in use by another process")

// OpenExclusive opens or creates the file at path with an exclusive advisory lock, and fails if another has the lock.
func OpenExclusive(path string) (*os.File, error) {
	file, err := openLocked(path, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is %w", path, ErrInUse)
	}
	return file, err
}

// openLocked repeats if the previous holder renamed or removed the file between the open and the lock.
func openLocked(path string, operation int) (*os.File, error) {
	for {
		file, err := openAndLock(path, operation)
		if err != nil {
			return nil, err
		}
		locked, lockedErr := file.Stat()
		named, err := os.Stat(path)
		if err = cmp.Or(lockedErr, err); err == nil && os.SameFile(locked, named) {
			return file, nil
		}
		_ = file.Close()
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
}

func openAndLock(path string, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), operation)
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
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

// NewCancelableReader returns a reader of source that fails when ctx ends, even while a read of source blocks.
// It is for standard input, whose reads cannot be interrupted. source must not be used afterwards.
func NewCancelableReader(ctx context.Context, source io.Reader) io.Reader {
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		_, err := io.Copy(writer, source)
		writer.CloseWithError(cmp.Or(interrupt.CheckContext(ctx), err))
	}()
	return reader
}
