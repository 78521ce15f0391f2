package reconcile

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// fingerprintSet joins lists whose index groups may have different keys. It matches an id under each of the keys, and so
// matches at least the ids that each list matches under its own.
type fingerprintSet struct {
	keys   []body.FingerprintKey
	values []body.Fingerprint // sorted and distinct
}

// addList takes the output of a response that validateFingerprints has accepted.
func (s *fingerprintSet) addList(key, list []byte) {
	if len(list) == 0 {
		return
	}
	s.addKeys(body.FingerprintKey(key))
	values := appendFingerprints(nil, list)
	if !slices.IsSortedFunc(values, body.CompareFingerprints) {
		slices.SortFunc(values, body.CompareFingerprints)
	}
	s.values = uniteSorted(s.values, slices.Compact(values), body.CompareFingerprints)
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

// merge adds other, and returns the values that s has gained.
func (s *fingerprintSet) merge(other fingerprintSet) (gained []body.Fingerprint) {
	s.addKeys(other.keys...)
	s.values, gained = mergeSorted(s.values, other.values, body.CompareFingerprints)
	return gained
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
