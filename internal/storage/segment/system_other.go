//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

func enableDirectIO(vfs.File) bool { return false }

func prepareAsyncReads(vfs.File) bool { return false }

func adviseHugePages([]byte, bool) {}
