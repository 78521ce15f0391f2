package readpath

import (
	"bytes"
	"cmp"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/limits"
)

const (
	// minDelimitedBatchSize is the number of keys read after a seek. Small groups then share a call.
	minDelimitedBatchSize = 64
	maxDelimitedPageTime  = time.Second
)

// ListDelimited is List, except that keys with delimiter after the query's prefix are grouped: their common prefix, up
// to and including the delimiter, counts as one entry. It seeks past large groups. A page that needs many seeks ends early.
// With an empty delimiter, it is List.
func (r *Reader) ListDelimited(query ListQuery, delimiter []byte, visit func(wire.ListEntry)) (prefixes []string, cursor string, err error) {
	if len(delimiter) == 0 {
		cursor, err = r.List(query, visit)
		return nil, cursor, err
	}
	span, err := r.prepareList(&query)
	if err := cmp.Or(err, limits.ValidateKeyText("delimiter", delimiter)); err != nil {
		return nil, "", err
	}
	findEntry := func(key []byte) (entry []byte, isGroup bool) {
		rest, hasPrefix := bytes.CutPrefix(key, query.Prefix)
		if index := bytes.Index(rest, delimiter); hasPrefix && index >= 0 {
			return key[:len(query.Prefix)+index+len(delimiter)], true
		}
		return key, false
	}
	lastEntry, _ := query.decodeCursor()
	prefixes = []string{}
	for startTime, entryCount, batchSize := time.Now(), 0, minDelimitedBatchSize; ; {
		// A cursor names an entry, but the query's bounds only filter keys: the rest of their groups is still listed.
		if entry, isGroup := findEntry(lastEntry); isGroup && len(entry) == len(lastEntry) {
			span.skipPrefix(lastEntry)
		} else {
			span.skipKey(lastEntry)
		}
		previousCount := entryCount
		lastKey, err := r.scanSpan(span, batchSize, query.AsOfMs, func(listed wire.ListEntry) {
			entry, isGroup := findEntry(listed.GetKey())
			if bytes.Equal(entry, lastEntry) {
				return
			}
			if entryCount++; entryCount > query.Limit {
				return
			}
			if lastEntry = append(lastEntry[:0], entry...); isGroup {
				prefixes = append(prefixes, string(entry))
			} else {
				visit(listed)
			}
		})
		switch {
		case err != nil || lastKey == nil && entryCount <= query.Limit:
			return prefixes, "", err
		case entryCount > query.Limit || time.Since(startTime) > maxDelimitedPageTime:
			return prefixes, query.encodeCursor(lastEntry), nil
		case entryCount-previousCount > max(1, batchSize/minDelimitedBatchSize):
			batchSize = min(4*batchSize, limits.MaxListLimit)
		default:
			batchSize = minDelimitedBatchSize
		}
	}
}
