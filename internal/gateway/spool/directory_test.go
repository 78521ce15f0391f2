package spool

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAvailableSpaceIsCountedInFragments(t *testing.T) {
	require.EqualValues(t, 10*4096, countAvailableBytes(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}))
}
