package simulation

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

// executeGet returns the key's head, which is nil for an absent key.
func (c *clientProcess) executeGet(indexKey []byte, needsValue bool) (*wire.Head, error) {
	var head *wire.Head
	var valueHash body.Hash
	var mayLagLog bool
	callTime := c.getElapsed()
	err := c.sendRequest(indexKey, c.drawTimeout(), func(core *gateway.Gateway, request *gateway.Operation, key []byte) error {
		result := request.Reader.GetAndWait(readpath.GetRequest{Key: key, OmitsValue: !needsValue})
		head, valueHash = result.Head.CloneVT(), body.Sum(result.Value.Data)
		mayLagLog = c.oracle.laggingLookupTimes[gatewayKey{core, string(indexKey)}] >= callTime
		return result.Err
	})
	if err != nil && !errors.Is(err, apierror.ErrNotFound) {
		c.recordEvent("get failed", "error", err)
		return nil, err
	}
	if head != nil && needsValue && valueHash != body.Hash(head.Hash) {
		c.reportViolation(VerifiedBodies, "key %q returned a value with hash %s, expected %x", indexKey, valueHash, head.Hash)
	}
	c.recordRead(kindGet, indexKey, head, callTime).mayLagLog = mayLagLog
	return head, nil
}

// listPage has the keys between after and last, which it includes.
type listPage struct {
	after, last []byte
	keys        [][]byte
	heads       []*wire.Head
	cursor      string
	core        *gateway.Gateway
}

// executeScan lists the keys of the tenant of indexKey, in small pages.
func (c *clientProcess) executeScan(indexKey []byte) error {
	prefix := indexKey[:wire.TenantIDSize]
	for previous := (&listPage{last: prefix}); ; {
		callTime, page := c.getElapsed(), &listPage{after: previous.last, last: slices.Concat(prefix, []byte{0xff})}
		query := readpath.ListQuery{Cursor: []byte(previous.cursor), Limit: 1 + c.random.IntN(keysPerTenant)}
		if err := c.sendRequest(indexKey, c.drawTimeout(), func(core *gateway.Gateway, request *gateway.Operation, _ []byte) (err error) {
			page.core = core
			page.cursor, err = request.Reader.List(query, func(entry wire.ListEntry) {
				entry = slices.Clone(entry)
				page.keys, page.heads = append(page.keys, entry.GetIndexKey()), append(page.heads, &wire.Head{
					Version: entry.GetVersion(), Hash: entry.GetHash(), Size: entry.GetSize(), ExpiresAtMs: entry.GetExpiresAtMs(),
					ContentType: string(entry.GetContentType()), Metadata: entry.GetMetadata(),
				})
			})
			return err
		}); err != nil {
			return err
		}
		if page.cursor != "" {
			page.last = page.keys[len(page.keys)-1]
		}
		if c.recordPage(page, callTime); page.cursor == "" {
			return nil
		}
		previous = page
	}
}

// recordPage records a read of every key that the page covers, whether or not the page contains it.
func (w *world) recordPage(page *listPage, callTime time.Duration) {
	matchedCount := 0
	for _, key := range w.history.keys {
		if bytes.Compare(key, page.after) <= 0 || bytes.Compare(key, page.last) > 0 {
			continue
		}
		var head *wire.Head
		if matchedCount < len(page.keys) && bytes.Equal(page.keys[matchedCount], key) {
			head = page.heads[matchedCount]
			matchedCount++
		}
		w.recordRead(kindList, key, head, callTime).mayLagLog = w.oracle.laggingLookupTimes[gatewayKey{page.core, string(key)}] >= callTime
	}
	if matchedCount != len(page.keys) {
		w.reportViolation(CompleteScans, "page (%q, %q] has keys %q, expected distinct ascending keys inside it", page.after, page.last, page.keys)
	}
}
