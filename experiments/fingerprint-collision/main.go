// Command fingerprint-collision finds two 8-byte values whose storage ids under prefix 0 share a fingerprint under the
// key {1}, for the tests of repair. It follows chains to distinguished points, and needs about 2^32 hashes of each kind.
package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"

	"github.com/corvane/certkv/internal/cluster/body"
)

const distinguishedMask = 1<<20 - 1

var key = body.FingerprintKey{1}

func computeNext(value uint64) uint64 {
	var data [8]byte
	binary.BigEndian.PutUint64(data[:], value)
	fingerprint := key.ComputeFingerprint(body.Sum(data[:]).GetStorageID(body.ChoosePlacement(0)))
	return binary.BigEndian.Uint64(fingerprint[body.FingerprintSize-body.KeyedSumSize:])
}

type chain struct{ start, end, length uint64 }

func followChains(chains chan<- chain) {
	for {
		start := rand.Uint64()
		end, length := computeNext(start), uint64(1)
		for ; end&distinguishedMask != 0 && length < 20*distinguishedMask; length++ {
			end = computeNext(end)
		}
		chains <- chain{start, end, length}
	}
}

func findMerge(first, second chain) (a, b uint64) {
	if first.length < second.length {
		first, second = second, first
	}
	a, b = first.start, second.start
	for range first.length - second.length {
		a = computeNext(a)
	}
	for computeNext(a) != computeNext(b) {
		a, b = computeNext(a), computeNext(b)
	}
	return a, b
}

func main() {
	chains, byEnd := make(chan chain), map[uint64]chain{}
	for range runtime.GOMAXPROCS(0) {
		go followChains(chains)
	}
	for next := range chains {
		if earlier, isFound := byEnd[next.end]; isFound {
			a, b := findMerge(earlier, next)
			fmt.Printf("%016x %016x after %d chains\n", a, b, len(byEnd))
			return
		}
		byEnd[next.end] = next
	}
}
