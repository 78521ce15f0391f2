package reconcile

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// fingerprintIndex searches a fingerprintSet that no longer changes. Fingerprints are mostly uniform within a placement group,
// so a table by their leading bits replaces nearly all steps of a binary search.
type fingerprintIndex struct {
	fingerprintSet
	lowest uint64 // the leading bits of values[0]
	shift  int
	// starts has the position of the first value of each bucket, and then len(values).
	starts []int32
	// prefixes has a bit for each prefix of a value. In a small set, such as the gain of a second list, it spares most ids their hash.
	prefixes [1 << body.FingerprintPrefixLength / 64]uint64
}

func getLeadingBits(fingerprint *body.Fingerprint) uint64 {
	return binary.BigEndian.Uint64(fingerprint[:])
}

func newFingerprintIndex(set fingerprintSet) *fingerprintIndex {
	x := &fingerprintIndex{fingerprintSet: set, starts: []int32{0}}
	if len(set.values) == 0 {
		return x
	}
	x.lowest = getLeadingBits(&set.values[0])
	width := getLeadingBits(&set.values[len(set.values)-1]) - x.lowest
	x.shift = max(0, bits.Len64(width)-bits.Len(uint(len(set.values))))
	x.starts = make([]int32, width>>x.shift+2)
	for position := range set.values {
		x.starts[x.getBucket(&set.values[position])+1]++
		prefix := binary.BigEndian.Uint16(set.values[position][:])
		x.prefixes[prefix/64] |= 1 << (prefix % 64)
	}
	for bucket := 1; bucket < len(x.starts); bucket++ {
		x.starts[bucket] += x.starts[bucket-1]
	}
	return x
}

// getBucket returns a number beyond starts, or the last bucket, for a fingerprint outside the range of values.
func (x *fingerprintIndex) getBucket(fingerprint *body.Fingerprint) uint64 {
	return (getLeadingBits(fingerprint) - x.lowest) >> x.shift
}

func (x *fingerprintIndex) findValue(fingerprint body.Fingerprint) (position int, isFound bool) {
	bucket := x.getBucket(&fingerprint)
	if bucket >= uint64(len(x.starts)-1) {
		return 0, false
	}
	start := int(x.starts[bucket])
	position, isFound = slices.BinarySearchFunc(x.values[start:x.starts[bucket+1]], fingerprint, body.CompareFingerprints)
	return start + position, isFound
}

// matchID calls onMatch, unless it is nil, with the position of each value that id matches. The digest is that of id under the first key.
func (x *fingerprintIndex) matchID(id body.StorageID, onMatch func(position int)) (digest body.SetDigest, isMatch bool) {
	if prefix := binary.BigEndian.Uint16(id[:]); x.prefixes[prefix/64]&(1<<(prefix%64)) == 0 {
		return digest, false
	}
	for index := range slices.Backward(x.keys) {
		var fingerprint body.Fingerprint
		fingerprint, digest = x.keys[index].HashID(id)
		if position, isFound := x.findValue(fingerprint); isFound {
			if isMatch = true; onMatch != nil {
				onMatch(position)
			}
		}
	}
	return digest, isMatch
}
