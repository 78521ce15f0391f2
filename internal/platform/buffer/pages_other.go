//go:build !linux

package buffer

func requestHugePages([]byte) {}
