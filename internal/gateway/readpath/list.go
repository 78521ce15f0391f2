package readpath

import (
	"bytes"
	"cmp"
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
	// maxListEntryBytes is the size in a response of the largest entry that needs no escapes.
	maxListEntryBytes     = limits.MaxKeySize + limits.MaxMetadataSize + 192
	typicalListEntryBytes = 256
)

var errListTimeout = apierror.Unavailablef("the index did not supply the page within %s", limits.AnswerTimeout)

// List calls visit for each key of one page, in the query's order, and returns the cursor of the next page, or
// "" if the scan is complete. A page is full unless it is the last. visit must not keep its argument.
func (r *Reader) List(query ListQuery, visit func(wire.ListEntry)) (cursor string, err error) {
	span, err := r.prepareList(&query)
	if err != nil {
		return "", err
	}
	lastKey, err := r.scanSpan(span, query.Limit, query.AsOfMs, visit)
	return query.encodeCursor(lastKey), err
}

// prepareList precedes every list.
func (r *Reader) prepareList(query *ListQuery) (listSpan, error) {
	span, err := query.findSpan(r.request.Tenant.ID)
	if err = cmp.Or(r.request.AuthorizePrefix(inflight.ActionList, query.findCommonPrefix()), err); err == nil && query.IsReverse {
		err = r.checkFeatureLevel3("lists in reverse")
	} else if err == nil && query.AsOfMs != 0 {
		err = r.checkFeatureLevel3("reads of the past")
	}
	return span, err
}

// scanSpan visits the first limit keys of span. It returns the last of them if span has more, and otherwise nil.
func (r *Reader) scanSpan(span listSpan, limit int, asOfMs int64, visit func(wire.ListEntry)) (lastKey []byte, err error) {
	if err := r.request.WaitForShare(admission.SizedWork, admission.GetListCost(limit)); err != nil {
		return nil, err
	}
	remaining, byteCount, pageBytes := limit, 0, r.pageSize+limit*maxListEntryBytes
	for !span.isEmpty() {
		// One key beyond the page shows whether another page exists.
		response, err := r.fetchEntries(&span, remaining+1, asOfMs, pageBytes)
		if err != nil {
			return nil, err
		}
		entry, rest := wire.UnpackListEntry(nil, response.Entries)
		for ; entry != nil; entry, rest = wire.UnpackListEntry(entry, rest) {
			if remaining == 0 {
				return lastKey, nil
			}
			byteCount += len(entry)
			r.request.PrepareToProcess(byteCount)
			visit(entry)
			if err := r.reservePage(); err != nil {
				return nil, err
			}
			remaining--
			if remaining == 0 {
				lastKey = bytes.Clone(entry.GetKey())
			}
		}
		if len(rest) > 0 {
			return nil, apierror.Unavailablef("the index returned a page that ends with %d malformed bytes", len(rest))
		}
	}
	r.service.scheduler.RefundCost(r.request.Tenant.ID, admission.SizedWork, admission.GetListCost(remaining))
	return nil, nil
}

// GrowPage moves the start of the response to a list of up to limit keys into a recycled buffer, unless it has done so.
// The buffer counts as reserved only during a call of visit or after one, and is valid until Close.
func (r *Reader) GrowPage(page []byte, limit int) []byte {
	r.pageSize = len(page)
	if r.page != nil {
		return page
	}
	r.page = buffer.Get(cmp.Or(r.expectedPageSize, (1+limit)*typicalListEntryBytes))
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

// fetchEntries returns a response that makes progress, and removes its part from span. An empty page holds its pageBytes
// only while the group answers, so that the lists of a failed group leave the memory to other requests.
func (r *Reader) fetchEntries(span *listSpan, limit int, asOfMs int64, pageBytes int) (response *wire.ListKeysResponse, err error) {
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
		if span.isReverse {
			groupID = s.Maps.Get().FindIndexGroupBefore(span.end)
		} else {
			groupID = s.Maps.Get().FindIndexGroup(span.start)
		}
		call := &wire.ListKeysRequest{GroupId: groupID, Start: span.start, End: span.end, Limit: uint32(limit), IsReverse: span.isReverse, AsOfMs: asOfMs}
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
		if historyRefusal := response.GetHistoryRefusal(); historyRefusal != nil {
			r.releaseEmptyPage()
			if err, refusal = r.handleRefusal(historyRefusal, asOfMs); refusal != nil {
				return nil, refusal
			}
		}
		// The group's own span decides where to continue, because the map may be out of date.
		if err == nil && span.advanceTo(response.NextStart) {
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
