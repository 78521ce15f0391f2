package simulation

import (
	"bytes"
	"encoding/base64"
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

// listPage has the live keys in [start, end), in ascending order.
type listPage struct {
	start, end []byte
	keys       [][]byte
	heads      []*wire.Head
	core       *gateway.Gateway
}

func (p *listPage) addEntry(entry wire.ListEntry) {
	entry = slices.Clone(entry)
	p.keys, p.heads = append(p.keys, entry.GetIndexKey()), append(p.heads, convertListEntry(entry))
}

func convertListEntry(entry wire.ListEntry) *wire.Head {
	return &wire.Head{
		Version: entry.GetVersion(), Hash: entry.GetHash(), Size: entry.GetSize(), ExpiresAtMs: entry.GetExpiresAtMs(),
		ContentType: string(entry.GetContentType()), Metadata: entry.GetMetadata(),
	}
}

// drawListBound returns a key of the tenant, the key just after one, or in half of the cases nil.
func (c *clientProcess) drawListBound(tenantPrefix []byte) []byte {
	if c.drawChance(0.5) {
		return nil
	}
	keys := slices.DeleteFunc(slices.Clone(c.history.keys), func(key []byte) bool { return !bytes.HasPrefix(key, tenantPrefix) })
	return slices.Concat(pickElement(c.world, keys)[wire.TenantIDSize:], make([]byte, c.random.IntN(2)))
}

func (c *clientProcess) runVariedScanClient() {
	for {
		if c.sleepFor(c.drawDuration(maxThinkTime)); !c.history.isLoadEnabled {
			continue
		}
		if err := c.executeVariedScan(c.pickKey()); err != nil {
			c.recordEvent("scan failed", "error", err)
		}
	}
}

// executeVariedScan is executeScan in either order, between bounds, and with or without values.
func (c *clientProcess) executeVariedScan(indexKey []byte) error {
	prefix := indexKey[:wire.TenantIDSize]
	query := readpath.ListQuery{Start: c.drawListBound(prefix), End: c.drawListBound(prefix), IsReverse: c.drawChance(0.5)}
	return c.scanKeys(indexKey, query, c.drawChance(1.0/3))
}

// executeScan lists the keys of the tenant of indexKey, in small pages.
func (c *clientProcess) executeScan(indexKey []byte) error {
	return c.scanKeys(indexKey, readpath.ListQuery{}, false)
}

func (c *clientProcess) scanKeys(indexKey []byte, query readpath.ListQuery, needsValues bool) error {
	prefix := indexKey[:wire.TenantIDSize]
	start, end := slices.Concat(prefix, query.Start), slices.Concat(prefix, query.End)
	if query.End == nil {
		end = append(end, 0xff)
	}
	for {
		callTime, page, cursor := c.getElapsed(), &listPage{start: start, end: end}, ""
		query.Limit = 1 + c.random.IntN(keysPerTenant)
		if err := c.sendRequest(indexKey, c.drawTimeout(), func(core *gateway.Gateway, request *gateway.Operation, _ []byte) (err error) {
			page.core = core
			cursor, err = c.readPage(&request.Reader, query, needsValues, page)
			return err
		}); err != nil {
			return err
		}
		if cursor != "" {
			// The page may lack the key of its cursor, if that was deleted before its value was read.
			decoded, _ := base64.RawURLEncoding.DecodeString(cursor)
			if lastKey := slices.Concat(prefix, decoded[1:]); query.IsReverse {
				page.start, end = lastKey, lastKey
			} else {
				start = slices.Concat(lastKey, []byte{0})
				page.end = start
			}
			c.checkPageEnd(page, query, needsValues)
		}
		if query.IsReverse {
			slices.Reverse(page.keys)
			slices.Reverse(page.heads)
		}
		if c.recordPage(page, callTime); cursor == "" {
			return nil
		}
		query.Cursor = []byte(cursor)
	}
}

func (c *clientProcess) readPage(reader *readpath.Reader, query readpath.ListQuery, needsValues bool, page *listPage) (cursor string, err error) {
	if !needsValues {
		return reader.List(query, page.addEntry)
	}
	_, cursor, err = reader.ListValues(query, nil, func(listed readpath.ListedValue) {
		if page.addEntry(listed.Entry); body.Sum(listed.Value) != body.Hash(listed.Entry.GetHash()) {
			c.reportViolation(VerifiedBodies, "key %q was listed with a value of hash %s, expected %x", listed.Entry.GetKey(), body.Sum(listed.Value), listed.Entry.GetHash())
		}
	})
	return cursor, err
}

// checkPageEnd takes a page that is not the last.
func (c *clientProcess) checkPageEnd(page *listPage, query readpath.ListQuery, hasValues bool) {
	if len(page.keys) > query.Limit || len(page.keys) < query.Limit && !hasValues {
		c.reportViolation(CompleteScans, "page [%q, %q) has a cursor and %d keys, expected %d", page.start, page.end, len(page.keys), query.Limit)
	}
}

// recordPage records a read of every key that the page covers, whether or not the page contains it.
func (w *world) recordPage(page *listPage, callTime time.Duration) {
	matchedCount := 0
	for _, key := range w.history.keys {
		if bytes.Compare(key, page.start) < 0 || bytes.Compare(key, page.end) >= 0 {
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
		w.reportViolation(CompleteScans, "page [%q, %q) has keys %q, expected distinct ascending keys inside it", page.start, page.end, page.keys)
	}
}
