package history

import (
	"slices"
	"strings"
)

func (a *analysis) checkScans(verdict *Verdict) {
	// A scan's pages are sequential, so the history has them in order.
	scans := map[int64][]*Operation{}
	for _, operation := range a.history.Operations {
		if operation.Kind == KindList && operation.GetResult().Outcome == OutcomeOK {
			scans[operation.ScanID] = append(scans[operation.ScanID], operation)
		}
	}
	for _, pages := range scans {
		a.checkScanCompleteness(verdict, pages, checkScanOrder(verdict, pages))
	}
}

// checkScanOrder checks each page's size and the order of the keys, and returns the keys.
func checkScanOrder(verdict *Verdict, pages []*Operation) []string {
	var keys []string
	previousKey := ""
	for _, page := range pages {
		result := page.GetResult()
		verdict.expect(len(result.Entries) <= page.Limit, "a page has %d keys, limit is %d: %s", len(result.Entries), page.Limit, page)
		verdict.expect(len(result.Entries) >= page.Limit || result.Cursor == "" || page.HasValues, "a page with a cursor has %d keys, expected %d: %s", len(result.Entries), page.Limit, page)
		for _, entry := range result.Entries {
			isInOrder := previousKey == "" || entry.Key != previousKey && entry.Key < previousKey == page.IsReverse
			verdict.expect(isInOrder && page.selectsKey(entry.Key),
				"key %q after %q is repeated, out of order or outside the prefix and the bounds: %s", entry.Key, previousKey, page)
			keys, previousKey = append(keys, entry.Key), entry.Key
		}
	}
	slices.Sort(keys)
	return keys
}

func (r *Request) selectsKey(key string) bool {
	return strings.HasPrefix(key, r.Prefix) && key >= r.Start && (r.End == "" || key < r.End)
}

// checkScanCompleteness covers an unfinished scan as far as its last key.
func (a *analysis) checkScanCompleteness(verdict *Verdict, pages []*Operation, listedKeys []string) {
	first, last := pages[0], pages[len(pages)-1].GetResult()
	index, _ := slices.BinarySearchFunc(a.sortedKeys, tenantKey{first.Tenant, first.Prefix},
		func(key *keyHistory, target tenantKey) int { return compareKeys(key.tenantKey, target) })
	for _, key := range a.sortedKeys[index:] {
		position, isListed := slices.BinarySearch(listedKeys, key.key)
		if key.tenant != first.Tenant || !strings.HasPrefix(key.key, first.Prefix) {
			return
		}
		isBeyondLastKey := first.IsReverse && position == 0 || !first.IsReverse && position == len(listedKeys)
		if isListed || !first.selectsKey(key.key) || isBeyondLastKey && last.Cursor != "" {
			continue
		}
		if put := a.findSurvivingPut(key, first.GetResult().Call, last.Return); put != nil {
			verdict.expect(false, "a scan of %d pages that ended at %s omits\n%s\nfirst page: %s", len(pages), last.Return, put.operation, first)
		}
	}
}
