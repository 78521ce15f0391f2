package rpc

import "runtime"

// growStack gives a new goroutine the stack that a handler or a cipher needs, while there is one frame to move.
// Growing it three times from within deep calls took 3% of a storage node's CPU time.
//
//go:noinline
func growStack() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}
