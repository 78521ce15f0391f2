package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/release"
)

// CheckPrefixes fails on a record kind of a later release. It costs one seek per kind.
func CheckPrefixes(iterator *pebble.Iterator) error {
	iterator.SetBounds(nil, nil)
	for isValid := iterator.SeekGE([]byte{OwnershipPrefix}); isValid; isValid = iterator.SeekGE([]byte{iterator.Key()[0] + 1}) {
		if prefix := iterator.Key()[0]; !slices.Contains(knownPrefixes, prefix) {
			return release.NewUnknownError("the index has a record of kind %d", prefix)
		}
	}
	return iterator.Error()
}

// ScanBounds visits records in order until visit returns false. key and value are valid during the call.
func ScanBounds(iterator *pebble.Iterator, keys Bounds, visit func(key, value []byte) bool) error {
	return ScanInOrder(iterator, keys, false, visit)
}

// SeekFirst positions iterator at the start of a scan.
func SeekFirst(iterator *pebble.Iterator, isReverse bool) bool {
	if isReverse {
		return iterator.Last()
	}
	return iterator.First()
}

// SeekNext positions iterator at the next key of a scan.
func SeekNext(iterator *pebble.Iterator, isReverse bool) bool {
	if isReverse {
		return iterator.Prev()
	}
	return iterator.Next()
}

// ScanInOrder is ScanBounds in either order.
func ScanInOrder(iterator *pebble.Iterator, keys Bounds, isReverse bool, visit func(key, value []byte) bool) error {
	if bytes.Compare(keys.Lower, keys.Upper) >= 0 {
		return nil
	}
	iterator.SetBounds(keys.Lower, keys.Upper)
	for ok := SeekFirst(iterator, isReverse); ok; ok = SeekNext(iterator, isReverse) {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key(), value) {
			return err
		}
	}
	return iterator.Error()
}
