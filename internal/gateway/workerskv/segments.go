package workerskv

import "net"

// A smaller value is cheaper to copy than to send with a system call of its own.
const minSharedValueBytes = 32 << 10

// segmentedBody is a response body that refers to large values instead of copying them.
type segmentedBody struct {
	net.Buffers
	// tail follows Buffers, and takes appended bytes.
	tail []byte
}

// SupportsBodyWriteTo makes fasthttp write each segment whole.
func (*segmentedBody) SupportsBodyWriteTo() bool { return true }

// appendVerbatim may keep content, which must not be modified.
func (b *segmentedBody) appendVerbatim(content []byte) {
	if len(content) < minSharedValueBytes {
		b.tail = append(b.tail, content...)
		return
	}
	b.Buffers, b.tail = append(b.Buffers, b.tail, content), nil
}

// finish returns the size of the body, to which nothing more may be appended.
func (b *segmentedBody) finish() (size int) {
	b.Buffers, b.tail = append(b.Buffers, b.tail), nil
	for _, segment := range b.Buffers {
		size += len(segment)
	}
	return size
}
