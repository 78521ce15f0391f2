package metering

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// record is a value with its checksum. T has no pointer and no padding. A record of zeros is intact.
type record[T comparable] struct {
	value    T
	checksum uint64
}

func (r *record[T]) computeChecksum() uint64 {
	return xxhash.Sum64(unsafe.Slice((*byte)(unsafe.Pointer(&r.value)), unsafe.Sizeof(r.value)))
}

func (r *record[T]) store(value T) {
	r.value = value
	r.checksum = r.computeChecksum()
}

func (r *record[T]) isIntact() bool { return *r == record[T]{} || r.checksum == r.computeChecksum() }

// mirrored changes atomically, whenever its process is killed: at most one of its records is incomplete.
type mirrored[T comparable] [2]record[T]

func (m *mirrored[T]) load() T { return m[0].value }

func (m *mirrored[T]) store(value T) {
	m[0].value = value
	m.commit()
}

// commit completes a change that was made in m[0].value.
func (m *mirrored[T]) commit() {
	m[0].checksum = m[0].computeChecksum()
	m[1] = m[0]
}

// repair precedes the first load of a process. It reports whether either record was intact.
func (m *mirrored[T]) repair() bool {
	switch {
	case m[0].isIntact():
		m[1] = m[0]
	case m[1].isIntact():
		m[0] = m[1]
	default:
		return false
	}
	return true
}
