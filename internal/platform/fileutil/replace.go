package fileutil

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"golang.org/x/sys/unix"
)

// ReplaceFile is os.WriteFile, but a failure leaves a regular file as it was. It writes in place only what no rename
// can replace: a device, a pipe, an open descriptor, a mount point, or a file with another owner or in a read-only directory.
func ReplaceFile(path string, content []byte) error {
	if !Exists(path) {
		return writeAndRename(path, content, nil)
	}
	isDescriptor, _ := regexp.MatchString(`^/(dev/(stdout|stderr|fd/)|proc/)`, path)
	if existing, err := os.Stat(path); err == nil && existing.Mode().IsRegular() && !isDescriptor && unix.Access(path, unix.W_OK) == nil {
		target, err := filepath.EvalSymlinks(path)
		if err == nil {
			err = writeAndRename(target, content, existing)
		}
		if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EBUSY) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return os.WriteFile(path, content, 0o666)
}

// writeAndRename does not use renameio, whose temporary name exceeds NAME_MAX if that of path is long.
func writeAndRename(path string, content []byte, existing fs.FileInfo) error {
	mode := fs.FileMode(0o666)
	if existing != nil {
		mode = 0o600 // A descriptor that another user opens now would outlast the chmod.
	}
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), ".certkv-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if existing != nil {
		owner := existing.Sys().(*syscall.Stat_t)
		err = cmp.Or(file.Chown(int(owner.Uid), int(owner.Gid)), copyExtendedAttributes(path, int(file.Fd())), file.Chmod(existing.Mode()))
	}
	if err == nil {
		_, err = file.Write(content)
	}
	if err = cmp.Or(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(file.Name()))
	}
	return nil
}
