package readpath

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	cursorVersion = 1
	// maxListEntryBytes is the size in a response of the largest entry that needs no escapes.
	maxListEntryBytes     = limits.MaxKeySize + limits.MaxMetadataSize + 192
	typicalListEntryBytes = 256
)

var errListTimeout = apierror.Unavailablef("the index did not supply the page within %s", limits.AnswerTimeout)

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
	if err != nil || len(decoded) == 0 || decoded[0] != cursorVersion || limits.ValidateKey(decoded[1:]) != nil {
		return nil, apierror.Invalidf("cursor_invalid", "cursor %.100q is not one that a list returned", cursor)
	}
	return decoded[1:], nil
}

// findSpan returns the index keys [start, end) that the query covers.
func (q *ListQuery) findSpan(tenantID uint64) (start, end []byte, err error) {
	if err := cmp.Or(limits.ValidateListLimit(q.Limit), limits.ValidateKeyText("prefix", q.Prefix), limits.ValidateKeyText("start_after", q.StartAfter)); err != nil {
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
func (r *Reader) List(query ListQuery, visit func(wire.ListEntry)) (cursor string, err error) {
	start, end, err := query.findSpan(r.request.Tenant.ID)
	if err := cmp.Or(r.request.Authorize(inflight.ActionList, query.Prefix), err); err != nil {
		return "", err
	}
	if err := r.request.WaitForShare(admission.SizedWork, admission.GetListCost(query.Limit)); err != nil {
		return "", err
	}
	var lastKey []byte
	remaining, byteCount, pageBytes := query.Limit, 0, r.pageSize+query.Limit*maxListEntryBytes
	for bytes.Compare(start, end) < 0 {
		// One key beyond the page shows whether another page exists.
		response, err := r.listSpan(start, end, remaining+1, pageBytes)
		if err != nil {
			return "", err
		}
		entry, rest := wire.UnpackListEntry(nil, response.Entries)
		for ; entry != nil; entry, rest = wire.UnpackListEntry(entry, rest) {
			if remaining == 0 {
				return encodeCursor(lastKey), nil
			}
			byteCount += len(entry)
			r.request.PrepareToProcess(byteCount)
			visit(entry)
			if err := r.reservePage(); err != nil {
				return "", err
			}
			remaining--
			if remaining == 0 {
				lastKey = bytes.Clone(entry.GetKey())
			}
		}
		if len(rest) > 0 {
			return "", apierror.Unavailablef("the index returned a page that ends with %d malformed bytes", len(rest))
		}
		// The group's own span decides where to continue, because the map may be out of date.
		start = response.NextStart
	}
	r.service.scheduler.RefundCost(r.request.Tenant.ID, admission.SizedWork, admission.GetListCost(remaining))
	return "", nil
}

// GrowPage moves the start of the response to a list of up to limit keys into a recycled buffer, unless it has done so.
// The buffer counts as reserved only during a call of visit or after one, and is valid until Close.
func (r *Reader) GrowPage(page []byte, limit int) []byte {
	r.pageSize = len(page)
	if r.page != nil {
		return page
	}
	r.page = buffer.Get((1 + limit) * typicalListEntryBytes)
	return append(r.page[:0], page...)
}

// reservePage follows each entry, because escapes can make one six times as large.
func (r *Reader) reservePage() error {
	if r.pageSize <= max(int(r.request.Reservation.GetSize()), admission.MaxUnreservedBytes) {
		return nil
	}
	return r.request.ResizeReservation(2 * r.pageSize)
}

func (r *Reader) releaseEmptyPage() {
	if r.page == nil {
		r.request.Reservation.Release()
	}
}

// listSpan returns a response that makes progress. An empty page holds its pageBytes only while the group answers,
// so that the lists of a failed group leave the memory to other requests.
func (r *Reader) listSpan(start, end []byte, limit, pageBytes int) (response *wire.ListKeysResponse, err error) {
	s, request := r.service, r.request
	var groupID uint32
	for attempts := request.StartAttempts(inflight.UntilDeadline); attempts.Next(); {
		if request.GetAssignedTime() >= inflight.MinSlowTime && request.Describe().IsAbandoned() {
			return nil, admission.ErrAbandoned
		}
		r.releaseEmptyPage()
		// A call has a minimum timeout, so a page that spans many ranges would never fail by the deadline alone.
		if time.Now().After(request.Deadline) {
			return nil, errListTimeout
		}
		groupID = s.Maps.Get().FindIndexGroup(start)
		call := &wire.ListKeysRequest{GroupId: groupID, Start: start, End: end, Limit: uint32(limit)}
		err = s.index.WaitForGroup(request.Task, groupID, request.Deadline)
		request.EndStage(inflight.StageIndex)
		if err != nil {
			continue
		}
		lease, refusal := r.admitListCall(call, pageBytes)
		if refusal != nil {
			return nil, refusal
		}
		response, err = s.index.ListKeys(request.Task, call, request.Deadline)
		lease.Release()
		if err := request.EndIndexCall(); err != nil {
			return nil, err
		}
		if err == nil && bytes.Compare(response.NextStart, start) > 0 {
			return response, nil
		}
		r.releaseEmptyPage()
	}
	return nil, apierror.Unavailablef("index group %d did not answer: %v", groupID, cmp.Or(err, indexclient.ErrScanIncomplete))
}

// admitListCall waits for the page's memory, and for the tenant's turn at the group.
func (r *Reader) admitListCall(call *wire.ListKeysRequest, pageBytes int) (fairshare.Lease, error) {
	request := r.request
	if time.Now().After(request.Deadline) {
		return fairshare.Lease{}, errListTimeout
	}
	if request.Reservation.GetSize() < int64(pageBytes) {
		if err := request.ReserveMemory(pageBytes); err != nil {
			return fairshare.Lease{}, err
		}
	}
	defer request.EndStage(inflight.StageQueue)
	return r.service.scheduler.AdmitListCall(request.Describe(), call.GroupId, int(call.Limit))
}
