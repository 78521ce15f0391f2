package workerskv

// A smaller value is cheaper to copy than to send with a system call of its own.
const minSharedValueBytes = 32 << 10

// segmentedBody is a response body that refers to large values instead of copying them.
type segmentedBody struct {
	parts [][]byte
	// tail follows parts, and takes appended bytes.
	tail []byte
}

// appendVerbatim may keep content, which must not be modified.
func (b *segmentedBody) appendVerbatim(content []byte) {
	if len(content) < minSharedValueBytes {
		b.tail = append(b.tail, content...)
		return
	}
	b.parts, b.tail = append(b.parts, b.tail, content), nil
}

// finish returns the whole body, to which nothing more may be appended.
func (b *segmentedBody) finish() [][]byte { return append(b.parts, b.tail) }
