package storageclient

import (
	"bytes"
	"sync/atomic"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// Upload is a hashed body in memory. The slowest member may need it after its put has been answered.
type Upload struct {
	Parts [][]byte // must not be modified
	// IsPooled is set if Parts go to buffer.Put after their last use.
	IsPooled bool
	Size     int
	Hash     body.Hash
	// OnUnused, unless nil, is called after the creator's Release, once every storage node has answered.
	OnUnused func()

	partArray      [1][]byte
	otherUserCount atomic.Int32
	// mayBeQueued is set after a failed call, whose connection may still read Parts.
	mayBeQueued atomic.Bool
}

// NewUpload hashes data, which must not be modified afterwards.
func NewUpload(data []byte) *Upload {
	u := &Upload{Size: len(data), Hash: body.Sum(data), partArray: [1][]byte{data}}
	u.Parts = u.partArray[:]
	return u
}

// Release ends one use of the upload.
func (u *Upload) Release() {
	if u.otherUserCount.Add(-1) >= 0 {
		return
	}
	if u.IsPooled && !u.mayBeQueued.Load() {
		buffer.PutAll(u.Parts)
	}
	if u.OnUnused != nil {
		u.OnUnused()
	}
}

// JoinParts returns the body in a slice that stays valid after Release.
func (u *Upload) JoinParts() []byte {
	if len(u.Parts) == 1 && !u.IsPooled {
		return u.Parts[0]
	}
	return bytes.Join(u.Parts, nil)
}
