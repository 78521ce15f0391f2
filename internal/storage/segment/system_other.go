//go:build !linux

package segment

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func enableDirectIO(vfs.File) bool { return false }

func prepareAsyncReads(vfs.File) bool { return false }

func punchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }

func adviseHugePages([]byte, bool) {}

type directoryWatch struct{}

func watchDirectory(string) (*directoryWatch, error) { return nil, errors.ErrUnsupported }

func (*directoryWatch) readChanges(func(name []byte)) bool { return false }

func (*directoryWatch) close() {}
