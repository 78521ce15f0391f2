package gateway

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/platform/buffer"
)

const (
	cursorVersion = 1
	// maxListEntryBytes is the size in a response of the largest entry that needs no escapes.
	maxListEntryBytes     = MaxKeySize + MaxMetadataSize + 192
	typicalListEntryBytes = 256
)

var errListTimeout = apierror.Unavailablef("the index did not supply the page within %s", answerTimeout)

// ListQuery selects one page of keys.
type ListQuery struct {
	Prefix     []byte
	StartAfter []byte
	Cursor     []byte // from the previous page, or empty
	Limit      int
}

func encodeCursor(lastKey []byte) string {
	return base64.RawURLEncoding.EncodeToString(append([]byte{cursorVersion}, lastKey...))
}

func decodeCursor(cursor []byte) (lastKey []byte, err error) {
	decoded, err := base64.RawURLEncoding.Strict().AppendDecode(nil, cursor)
	if err != nil || len(decoded) == 0 || decoded[0] != cursorVersion || ValidateKey(decoded[1:]) != nil {
		return nil, apierror.Invalidf("cursor_invalid", "cursor %.100q is not one that a list returned", cursor)
	}
	return decoded[1:], nil
}

// findSpan returns the index keys [start, end) that the query covers.
func (q *ListQuery) findSpan(tenantID uint64) (start, end []byte, err error) {
	if q.Limit < 1 || q.Limit > MaxListLimit {
		return nil, nil, apierror.Invalidf("limit_invalid", "limit is %d; expected 1 to %d", q.Limit, MaxListLimit)
	}
	if err := cmp.Or(validateKeyText("prefix", q.Prefix), validateKeyText("start_after", q.StartAfter)); err != nil {
		return nil, nil, err
	}
	after := q.StartAfter
	if len(q.Cursor) > 0 {
		lastKey, err := decodeCursor(q.Cursor)
		if err != nil {
			return nil, nil, err
		}
		if bytes.Compare(lastKey, after) > 0 {
			after = lastKey
		}
	}
	start = wire.AppendIndexKey(nil, tenantID, q.Prefix)
	end = append(bytes.Clone(start), 0xff) // UTF-8 has no such byte
	if bytes.Compare(after, q.Prefix) >= 0 {
		start = append(wire.AppendIndexKey(start[:0], tenantID, after), 0)
	}
	return start, end, nil
}

// List calls visit for each key of one page, in byte order, and returns the cursor of the next page, or
// "" if the scan is complete. A page is full unless it is the last. visit must not keep its argument.
func (o *Operation) List(query ListQuery, visit func(wire.ListEntry)) (cursor string, err error) {
	start, end, err := query.findSpan(o.tenant.ID)
	if err != nil {
		return "", err
	}
	if err := o.waitForShare(admission.SizedWork, admission.GetListCost(query.Limit)); err != nil {
		return "", err
	}
	var lastKey []byte
	remaining, byteCount, pageBytes := query.Limit, 0, o.pageSize+query.Limit*maxListEntryBytes
	for bytes.Compare(start, end) < 0 {
		// One key beyond the page shows whether another page exists.
		response, err := o.listSpan(start, end, remaining+1, pageBytes)
		if err != nil {
			return "", err
		}
		entry, rest := wire.UnpackListEntry(nil, response.Entries)
		for ; entry != nil; entry, rest = wire.UnpackListEntry(entry, rest) {
			if remaining == 0 {
				return encodeCursor(lastKey), nil
			}
			byteCount += len(entry)
			o.PrepareToProcess(byteCount)
			// Escapes can make an entry six times as large.
			if visit(entry); o.pageSize > max(int(o.reservation.GetSize()), admission.MaxUnreservedBytes) {
				if err := o.ResizeReservation(2 * o.pageSize); err != nil {
					return "", err
				}
			}
			if remaining--; remaining == 0 {
				lastKey = bytes.Clone(entry.GetKey())
			}
		}
		if len(rest) > 0 {
			return "", apierror.Unavailablef("the index returned a page that ends with %d malformed bytes", len(rest))
		}
		// The group's own span decides where to continue, because the map may be out of date.
		start = response.NextStart
	}
	o.gateway.scheduler.RefundCost(o.tenant.ID, admission.SizedWork, admission.GetListCost(remaining))
	return "", nil
}

// GrowPage moves the start of the response to a list of up to limit keys into a recycled buffer, unless it has done so.
// The buffer counts as reserved only during a call of visit or after one, and is valid until Close.
func (o *Operation) GrowPage(page []byte, limit int) []byte {
	if o.pageSize = len(page); o.page != nil {
		return page
	}
	o.page = buffer.Get((1 + limit) * typicalListEntryBytes)
	return append(o.page[:0], page...)
}

func (o *Operation) releaseEmptyPage() {
	if o.page == nil {
		o.reservation.Release()
	}
}

// listSpan returns a response that makes progress. An empty page holds its pageBytes only while the group answers,
// so that the lists of a failed group leave the memory to other requests.
func (o *Operation) listSpan(start, end []byte, limit, pageBytes int) (*wire.ListKeysResponse, error) {
	for attempt := 0; ; attempt++ {
		if o.timing.assigned >= minSlowTime && o.describeRequest().IsAbandoned() {
			return nil, admission.ErrAbandoned
		}
		o.releaseEmptyPage()
		// A call has a minimum timeout, so a page that spans many ranges would never fail by the deadline alone.
		if time.Now().After(o.deadline) {
			return nil, errListTimeout
		}
		groupID := o.gateway.Maps.Get().FindIndexGroup(start)
		request := &wire.ListKeysRequest{GroupId: groupID, Start: start, End: end, Limit: uint32(limit)}
		var response *wire.ListKeysResponse
		var err error
		request.ConfirmedTerm, err = o.gateway.index.ConfirmTerm(o.task, groupID, o.deadline)
		if o.timing.endStage(stageIndex); err == nil && time.Now().After(o.deadline) {
			return nil, errListTimeout
		} else if err == nil {
			if o.reservation.GetSize() < int64(pageBytes) {
				if err := o.ReserveMemory(pageBytes); err != nil {
					return nil, err
				}
			}
			lease, refusal := o.gateway.scheduler.AdmitListCall(o.describeRequest(), groupID, limit)
			if o.timing.endStage(stageQueue); refusal != nil {
				return nil, refusal
			}
			response, err = o.gateway.index.ListKeys(o.task, request, o.deadline)
			lease.Release()
			o.timing.endStage(stageIndex)
		}
		if err == nil && bytes.Compare(response.NextStart, start) > 0 {
			return response, nil
		}
		if o.releaseEmptyPage(); !o.waitToRetry(attempt) {
			return nil, apierror.Unavailablef("index group %d did not answer: %v", groupID, cmp.Or(err, indexclient.ErrNotOwned))
		}
	}
}
