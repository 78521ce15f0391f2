package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
)

// scan is a list of one tenant's keys that continues from cursor.
type scan struct {
	// position follows the last key that the scan returned.
	position keyReference
	cursor   string
}

type listPage struct {
	Keys   []listEntry `json:"keys"`
	Cursor *string     `json:"cursor"`
}

type listEntry struct {
	Key       string `json:"key"`
	Version   uint64 `json:"version,string"`
	Hash      string `json:"hash"`
	Size      int32  `json:"size"`
	ExpiresAt int64  `json:"expires_at"`
}

// listNextPage continues an unfinished scan that has no page in flight, or else starts one.
func (w *worker) listNextPage() outcome {
	var current scan
	select {
	case current = <-w.openScans:
	default:
		current.position.tenant = w.data.drawPopularKey(w.random).tenant
	}
	result, isComplete := w.listPage(&current)
	if !isComplete && !errors.Is(result.err, errWrongAnswer) {
		select {
		case w.openScans <- current:
		default:
		}
	}
	return result
}

func (w *worker) listPage(current *scan) (result outcome, isComplete bool) {
	result = w.beginRequest(current.position.tenant, classList, http.MethodGet, "/v1/keys?limit=")
	if result.err != nil {
		return result, false
	}
	w.connection.request = strconv.AppendInt(w.connection.request, int64(w.workload.ListLimit), 10)
	if current.cursor != "" {
		w.connection.request = append(append(w.connection.request, "&cursor="...), url.QueryEscape(current.cursor)...)
	}
	w.connection.endHeader(current.position.tenant.token, -1)
	body := w.exchangeRequest(&result, nil, http.StatusOK)
	if result.err != nil {
		return result, false
	}
	err := w.decodePage(body)
	if err == nil {
		err = w.checkPage(current, result.during)
	}
	if err != nil {
		w.wrongAnswers.add(fmt.Sprintf("list of tenant %d: %v", current.position.tenant.number, err))
		result.err = errWrongAnswer
	}
	return result, w.page.Cursor == nil
}

func (w *worker) decodePage(body []byte) error {
	// The decoder keeps the previous content of a reused element for a null field.
	clear(w.page.Keys[:cap(w.page.Keys)])
	w.page = listPage{Keys: w.page.Keys[:0]}
	if err := json.Unmarshal(body, &w.page); err != nil {
		return fmt.Errorf("decode page: %w", err)
	}
	if count := len(w.page.Keys); count > w.workload.ListLimit || (count == 0 && w.page.Cursor != nil) {
		return fmt.Errorf("page has %d keys; expected 1 to %d", count, w.workload.ListLimit)
	}
	return nil
}

// checkPage merges w.page with the tenant's keys. Every key that the page passes over is a read of an absent key.
func (w *worker) checkPage(current *scan, during interval) error {
	for i := range w.page.Keys {
		entry := &w.page.Keys[i]
		history, err := w.skipAbsentKeys(current, &entry.Key, during)
		if err != nil {
			return err
		}
		if history == nil || string(w.scratch) != entry.Key {
			return fmt.Errorf("key %q is out of order, repeated or was never written", entry.Key)
		}
		if entry.Version == 0 {
			return fmt.Errorf("key %q has no version", entry.Key)
		}
		answer := observation{value: value{Size: entry.Size}, version: entry.Version, hashPrefix: parseHashPrefix([]byte(entry.Hash)), expiresAt: entry.ExpiresAt}
		if err := history.checkPresent(answer, 0, during); err != nil {
			return fmt.Errorf("key %q: %w", entry.Key, err)
		}
		current.position = current.position.getSuccessor()
	}
	if w.page.Cursor != nil {
		current.cursor = *w.page.Cursor
		return nil
	}
	_, err := w.skipAbsentKeys(current, nil, during)
	return err
}

// skipAbsentKeys advances the scan to the first key at or after *end, leaves its name in w.scratch and returns its history.
// It returns nil if there is no such key, or if end is nil.
func (w *worker) skipAbsentKeys(current *scan, end *string, during interval) (*keyHistory, error) {
	for {
		var history *keyHistory
		current.position, history = current.position.seekKey()
		if history == nil {
			return nil, nil
		}
		w.scratch = w.data.appendName(w.scratch[:0], current.position)
		if end != nil && string(w.scratch) >= *end {
			return history, nil
		}
		if err := history.checkAbsent(during); err != nil {
			return nil, fmt.Errorf("key %q is omitted: %w", w.scratch, err)
		}
		current.position = current.position.getSuccessor()
	}
}
