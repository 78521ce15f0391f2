package body

import (
	"encoding/binary"
	"sync/atomic"
)

// RecentSet remembers 32 bits of a hash or storage id until another takes its slot. Its length is not 0, and it is safe for concurrent use.
type RecentSet []atomic.Uint32

// Add reports whether hash was probably added before. It ignores the first bytes, which are not uniform on a storage node.
func (s RecentSet) Add(hash [HashSize]byte) (isRepeated bool) {
	tag := binary.LittleEndian.Uint32(hash[8:])
	return s[binary.LittleEndian.Uint32(hash[12:])%uint32(len(s))].Swap(tag) == tag
}
