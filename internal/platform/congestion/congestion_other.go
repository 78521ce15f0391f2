//go:build !linux

package congestion

import "time"

func suspendPacing(int) string { return "" }

func resumePacing(int, string, time.Duration) {}
