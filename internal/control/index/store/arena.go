package store

// Arena copies small slices into shared blocks, to save one allocation for each.
type Arena struct{ Block []byte }

const (
	minArenaBlockSize = 512
	maxArenaBlockSize = 64 << 10
)

// Clone returns a copy of data.
func (a *Arena) Clone(data []byte) []byte {
	if len(data) > cap(a.Block)-len(a.Block) {
		a.Block = make([]byte, 0, max(len(data), minArenaBlockSize, min(2*cap(a.Block), maxArenaBlockSize)))
	}
	start := len(a.Block)
	a.Block = append(a.Block, data...)
	return a.Block[start:len(a.Block):len(a.Block)]
}
