package tuning

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

//nolint:gosec // The kernel takes addresses.
func TestPrefaulterPopulatesOnlyTheLookaheadAndKeepsContent(t *testing.T) {
	region, err := unix.Mmap(-1, 0, 2*minLookaheadBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(region)) }()
	if unix.Madvise(region[:1], unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("the kernel lacks MADV_POPULATE_WRITE")
	}
	_ = unix.Madvise(region, unix.MADV_NOHUGEPAGE) // The region may be unaligned.
	var p prefaulter
	for page := range slices.Chunk(region, hugePageBytes) {
		p.pageAddresses = append(p.pageAddresses, uintptr(unsafe.Pointer(&page[0])))
	}
	formatResidency := func() (digits []byte) {
		for _, address := range p.pageAddresses {
			var status byte
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, 1, uintptr(unsafe.Pointer(&status)))
			require.Zero(t, errno)
			digits = append(digits, '0'+status&1)
		}
		return digits
	}
	region[4*hugePageBytes] = 7
	require.True(t, p.populateBeyond(3*hugePageBytes))
	require.Equal(t, "1001111111100000", string(formatResidency()))
	require.EqualValues(t, 7, region[4*hugePageBytes])

	require.NoError(t, unix.Madvise(region[hugePageBytes:], unix.MADV_DONTNEED))
	require.False(t, p.populateBeyond(hugePageBytes))
	require.Equal(t, "1111111110000000", string(formatResidency()))
}
