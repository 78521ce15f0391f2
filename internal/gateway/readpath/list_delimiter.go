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
func (r *Reader) ListDelimited(query ListQuery, delimiter []byte, visit func(wire.ListEntry)) (prefixes []string, cursor string, err error) {
	_, _, err = query.findSpan(r.request.Tenant.ID)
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
	lastEntry, _ := decodeCursor(query.Cursor)
	prefixes = []string{}
	batch := ListQuery{Prefix: query.Prefix, Limit: minDelimitedBatchSize}
	for startTime, entryCount := time.Now(), 0; ; {
		batch.StartAfter = bytes.Clone(lastEntry)
		if entry, isGroup := findEntry(lastEntry); isGroup && len(entry) == len(lastEntry) {
			batch.StartAfter = appendLargestSuffix(batch.StartAfter)
		}
		// A cursor names an entry, but query.StartAfter only filters keys: the rest of its group is still listed.
		if bytes.Compare(query.StartAfter, batch.StartAfter) > 0 {
			batch.StartAfter = query.StartAfter
		}
		previousCount := entryCount
		next, err := r.List(batch, func(listed wire.ListEntry) {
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
		case err != nil || next == "" && entryCount <= query.Limit:
			return prefixes, "", err
		case entryCount > query.Limit || time.Since(startTime) > maxDelimitedPageTime:
			return prefixes, encodeCursor(lastEntry), nil
		case entryCount-previousCount > max(1, batch.Limit/minDelimitedBatchSize):
			batch.Limit = min(4*batch.Limit, limits.MaxListLimit)
		default:
			batch.Limit = minDelimitedBatchSize
		}
	}
}

// appendLargestSuffix returns the largest valid key that starts with prefix.
func appendLargestSuffix(prefix []byte) []byte {
	largestByLength := [...]string{1: "\x7f", 2: "\u07ff", 3: "\uffff", 4: "\U0010ffff"}
	for len(prefix) < limits.MaxKeySize {
		prefix = append(prefix, largestByLength[min(limits.MaxKeySize-len(prefix), len(largestByLength)-1)]...)
	}
	return prefix
}
