package reconcile

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// In a smaller set, such as the gain of a second list, most ids fail a search for their prefix, which is cheaper than their hash.
const maxPrefixCheckedValues = 1024

// fingerprintSet joins lists whose index groups may have different keys. It matches an id under each of the keys, and so
// matches at least the ids that each list matches under its own.
type fingerprintSet struct {
	keys   []body.FingerprintKey
	values []body.Fingerprint // sorted and distinct, except between addList and sortValues
}

// addList takes the output of a response that validateFingerprints has accepted.
func (s *fingerprintSet) addList(key, list []byte) {
	if len(list) == 0 {
		return
	}
	s.addKeys(body.FingerprintKey(key))
	s.values = appendFingerprints(s.values, list)
}

func appendFingerprints(values []body.Fingerprint, list []byte) []body.Fingerprint {
	values = slices.Grow(values, len(list)/body.FingerprintSize)
	for encoded := range slices.Chunk(list, body.FingerprintSize) {
		values = append(values, body.Fingerprint(encoded))
	}
	return values
}

func (s *fingerprintSet) addKeys(keys ...body.FingerprintKey) {
	for _, key := range keys {
		if !slices.Contains(s.keys, key) {
			s.keys = append(s.keys, key)
		}
	}
}

func (s *fingerprintSet) sortValues() {
	slices.SortFunc(s.values, body.CompareFingerprints)
	s.values = slices.Compact(s.values)
}

// merge adds other, and returns the values that s has gained.
func (s *fingerprintSet) merge(other fingerprintSet) (gained []body.Fingerprint) {
	s.addKeys(other.keys...)
	s.values, gained = mergeSorted(s.values, other.values, body.CompareFingerprints)
	return gained
}

func (s *fingerprintSet) findValue(fingerprint body.Fingerprint) (position int, isFound bool) {
	return slices.BinarySearchFunc(s.values, fingerprint, body.CompareFingerprints)
}

// hasPrefixOf reports whether a value has the prefix of id.
func (s *fingerprintSet) hasPrefixOf(id body.StorageID) bool {
	const prefixSize = body.FingerprintPrefixLength / 8
	var lowest body.Fingerprint
	copy(lowest[:prefixSize], id[:])
	position, _ := s.findValue(lowest)
	return position < len(s.values) && bytes.HasPrefix(s.values[position][:], id[:prefixSize])
}

// matchID calls onMatch, unless it is nil, with the position of each value that id matches.
func (s *fingerprintSet) matchID(id body.StorageID, onMatch func(position int)) (isMatch bool) {
	if len(s.values) < maxPrefixCheckedValues && !s.hasPrefixOf(id) {
		return false
	}
	for index := range s.keys {
		if position, isFound := s.findValue(s.keys[index].ComputeFingerprint(id)); isFound {
			if isMatch = true; onMatch != nil {
				onMatch(position)
			}
		}
	}
	return isMatch
}

// mayHaveNewFingerprints reports whether a range has moved to a group with another key, so that a body which is no
// longer listed under its earlier fingerprint may still be referenced.
func mayHaveNewFingerprints(earlier, later []ReplicaResponse) bool {
	for _, snapshot := range later {
		gained := keyspan.Set(snapshot.OwnedSpans)
		for _, previous := range earlier {
			if bytes.Equal(previous.FingerprintKey, snapshot.FingerprintKey) {
				gained = gained.Subtract(previous.OwnedSpans)
			}
		}
		if len(gained) > 0 {
			return true
		}
	}
	return false
}

// validateFingerprints rejects a malformed response, which must not lead to a deletion.
func validateFingerprints(response *wire.ListReferencesResponse, prefixes []body.Prefix) error {
	if len(response.FingerprintKey) == 0 && len(response.Fingerprints) == 0 {
		return nil
	}
	if len(response.FingerprintKey) != body.FingerprintKeySize || len(response.Fingerprints) != len(response.References) {
		return fmt.Errorf("response has a fingerprint_key of %d bytes and %d fingerprint lists, expected %d and %d",
			len(response.FingerprintKey), len(response.Fingerprints), body.FingerprintKeySize, len(response.References))
	}
	for index, list := range response.Fingerprints {
		for encoded := range slices.Chunk(list, body.FingerprintSize) {
			if len(encoded) != body.FingerprintSize || !prefixes[index].Contains(body.Fingerprint(encoded).GetOpaqueID()) {
				return fmt.Errorf("fingerprint %x is truncated or outside prefix %s", encoded, prefixes[index])
			}
		}
	}
	return nil
}
