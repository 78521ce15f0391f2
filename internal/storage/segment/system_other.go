//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

func enableDirectIO(vfs.File) bool { return false }

func isInPageCache(vfs.File, int64, int64) bool { return false }

func disableAccessTime(vfs.File) bool { return false }

func readWithoutWaiting(vfs.File, []byte, int64) bool { return false }

func adviseHugePages([]byte, bool) {}
