package buffer

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// requestHugePages makes a large buffer cheaper to fault in, to pin for direct I/O and to traverse. The heap
// does not align it to huge pages, so the request covers every huge page that it overlaps. It changes no content.
func requestHugePages(data []byte) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(data))) //nolint:gosec // Only the address is used.
	start, end := address&^(hugePageSize-1), (address+uintptr(cap(data))+hugePageSize-1)&^(hugePageSize-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE) // a failure costs only speed
}
