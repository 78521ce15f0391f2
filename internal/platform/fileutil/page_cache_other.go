//go:build !linux

package fileutil

// DropCachedPages has an effect only on Linux.
func DropCachedPages(interface{ Fd() uintptr }) {}
