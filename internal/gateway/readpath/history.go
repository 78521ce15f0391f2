package readpath

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
)

const (
	// A read waits for a time that is up to maxAsOfLead ahead, because the client's clock may be.
	maxAsOfLead       = 5 * time.Second
	versionCursorSize = 2 * 8
)

var (
	errNoHistory = apierror.Errorf(apierror.KindGone, "history_unavailable",
		"no history is kept for these keys; it starts with `certkv tenant set NAME --history DURATION`, and again after a recovery")
	errTimeNotPassed = errors.New("the index group cannot tell yet whether as_of has passed")
)

// handleRefusal returns a final error for the client, or else the reason for another attempt. It may wait for asOfMs.
func (r *Reader) handleRefusal(refusal *wire.HistoryRefusal, asOfMs int64) (retryReason, err error) {
	switch lead := time.Duration(asOfMs-refusal.LatestTimeMs+1) * time.Millisecond; {
	case refusal.IsUnowned:
		return indexclient.ErrRangeMoving, nil
	case refusal.UncertainSinceMs != 0:
		return nil, apierror.Errorf(apierror.KindGone, "history_unavailable", "as_of is %s, but keys changed at unknown times from %s to %s, after an outage or under wrong clocks",
			attribute.FormatUnixMs(asOfMs), attribute.FormatUnixMs(refusal.UncertainSinceMs), attribute.FormatUnixMs(refusal.CompleteSinceMs))
	case refusal.CompleteSinceMs != 0:
		return nil, apierror.Errorf(apierror.KindGone, "history_unavailable", "as_of is %s, but the history starts at %s",
			attribute.FormatUnixMs(asOfMs), attribute.FormatUnixMs(refusal.CompleteSinceMs))
	case refusal.LatestTimeMs == 0:
		return nil, errNoHistory
	case asOfMs-refusal.LatestTimeMs > maxAsOfLead.Milliseconds():
		return nil, apierror.Invalidf("as_of_invalid", "as_of is %s, but the time is %s; expected Unix seconds in the past",
			attribute.FormatUnixMs(asOfMs), attribute.FormatUnixMs(refusal.LatestTimeMs))
	case asOfMs >= refusal.LatestTimeMs:
		r.request.Task.Sleep(min(lead, time.Until(r.request.Deadline)))
		r.request.EndStage(inflight.StageRetry)
	}
	return errTimeNotPassed, r.request.CheckTimeout()
}

// readHistory returns a response without a refusal, for the key of prepareLookup.
func (r *Reader) readHistory(request *wire.ReadHistoryRequest) (*wire.ReadHistoryResponse, error) {
	if err := r.checkFeatureLevel3("reads of the past"); err != nil {
		return nil, err
	}
	request.Key = r.lookup.IndexKey
	var retryReason error
	for attempts := r.request.StartAttempts(inflight.UntilDeadline); attempts.Next() && time.Now().Before(r.request.Deadline); {
		var response *wire.ReadHistoryResponse
		response, retryReason = r.service.index.ReadHistory(r.request.Task, request, r.request.Deadline)
		err := r.request.EndIndexCall()
		if err == nil && response.GetRefusal() != nil {
			retryReason, err = r.handleRefusal(response.Refusal, request.AsOfMs)
		}
		if err != nil || retryReason == nil {
			return response, err
		}
	}
	return nil, apierror.Unavailablef("the index did not supply the history: %v", cmp.Or(retryReason, errListTimeout))
}

// readPastHead replaces the lookup of prepareLookup's key.
func (r *Reader) readPastHead(asOfMs int64) (*wire.Head, error) {
	response, err := r.readHistory(&wire.ReadHistoryRequest{AsOfMs: asOfMs})
	if err != nil {
		return nil, err
	} else if len(response.Head) == 0 {
		return nil, apierror.ErrNotFound
	}
	r.findCachedValue()
	r.lookup.Value = nil
	return decodeHead(&r.head, response.Head)
}

// GetPastHead is GetHead at a group time.
func (r *Reader) GetPastHead(key []byte, asOfMs int64) (*wire.Head, error) {
	if err := r.prepareLookup(key); err != nil {
		return nil, err
	}
	return r.readPastHead(asOfMs)
}

// VersionPage has versions of one key, newest first.
type VersionPage struct {
	Versions []*wire.KeyVersion
	// Cursor is empty on the last page.
	Cursor string
	// CompleteSinceMs is the earliest time at which the key can be read.
	CompleteSinceMs int64
}

// ListVersions takes an empty cursor for the first page.
func (r *Reader) ListVersions(key, cursor []byte, limit int) (VersionPage, error) {
	if err := cmp.Or(r.prepareLookup(key), limits.ValidateListLimit(limit)); err != nil {
		return VersionPage{}, err
	}
	request := &wire.ReadHistoryRequest{Limit: uint32(limit)}
	if len(cursor) > 0 {
		decoded, err := base64.RawURLEncoding.Strict().AppendDecode(nil, cursor)
		if err == nil && len(decoded) == versionCursorSize {
			request.BeforeTimeMs, request.BeforeVersion = int64(binary.BigEndian.Uint64(decoded)), binary.BigEndian.Uint64(decoded[8:])
		}
		if request.BeforeTimeMs <= 0 {
			return VersionPage{}, apierror.Invalidf("cursor_invalid", "cursor %.100q is not one that /v1/versions returned", cursor)
		}
	}
	if err := r.request.WaitForShare(admission.SizedWork, admission.GetListCost(limit)); err != nil {
		return VersionPage{}, err
	}
	if err := r.request.ReserveMemory(2 * limit * typicalListEntryBytes); err != nil { // for the versions and the response
		return VersionPage{}, err
	}
	response, err := r.readHistory(request)
	if err != nil {
		return VersionPage{}, err
	}
	r.service.scheduler.RefundCost(r.request.Tenant.ID, admission.SizedWork, admission.GetListCost(limit-len(response.Versions)))
	page := VersionPage{Versions: response.Versions, CompleteSinceMs: response.CompleteSinceMs}
	if response.HasMore {
		last := response.Versions[len(response.Versions)-1]
		page.Cursor = base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(last.WrittenAtMs)), last.Version))
	}
	return page, nil
}
