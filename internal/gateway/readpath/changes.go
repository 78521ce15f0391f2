package readpath

import (
	"cmp"
	"encoding/base64"
	"hash/crc32"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/watch"
)

var errCursorExpired = apierror.Errorf(apierror.KindGone, "cursor_expired",
	"the changes after the cursor are no longer known, or its keys have moved; take a new cursor, and then list the keys")

// ChangeFeed reads the changes of a tenant's keys with one prefix.
type ChangeFeed struct {
	Keys watch.Keys
	// Cursor has a position for each group that owned some of the keys when the first cursor was taken, or none before that.
	// It expires if one of those groups gains or loses any of the keys, so together they have every change.
	Cursor *wire.ChangeCursor
}

// OpenChangeFeed takes an empty cursor for the current position.
func (r *Reader) OpenChangeFeed(prefix, cursor []byte) (*ChangeFeed, error) {
	if err := cmp.Or(r.request.Authorize(inflight.ActionList, prefix), limits.ValidateKeyText("prefix", prefix), r.checkFeatureLevel3("changes and waits")); err != nil {
		return nil, err
	}
	indexKey := wire.AppendIndexKey(nil, r.request.Tenant.ID, prefix)
	checksum := crc32.ChecksumIEEE(indexKey)
	feed := &ChangeFeed{watch.Keys{Text: string(indexKey), IsPrefix: true}, &wire.ChangeCursor{}}
	if len(cursor) == 0 {
		feed.Cursor.PrefixChecksum = checksum
		return feed, nil
	}
	decoded, err := base64.RawURLEncoding.Strict().AppendDecode(nil, cursor)
	if err != nil || wire.DecodeKnown(feed.Cursor, decoded) != nil || feed.Cursor.PrefixChecksum != checksum || !feed.hasDistinctPositions() {
		return nil, apierror.Invalidf("cursor_invalid", "cursor %.100q is not one that /v1/changes returned for this tenant and prefix %.100q", cursor, prefix)
	}
	for _, groupID := range feed.ListGroups() {
		if !slices.Contains(r.service.Maps.Get().ListIndexGroups(), groupID) {
			return nil, errCursorExpired
		}
	}
	return feed, nil
}

// checkFeatureLevel3 waits for the first map of a gateway that has just started, because clients do not repeat a 409.
func (r *Reader) checkFeatureLevel3(features string) error {
	current := r.service.Maps.Get()
	for attempts := r.request.StartAttempts(inflight.UntilDeadline); current.Epoch == 0; current = r.service.Maps.Get() {
		if !attempts.Next() {
			return apierror.Unavailablef("the gateway has not yet received the cluster map")
		}
	}
	if !current.HasFeatureLevel(release.FeatureLevel3) {
		return apierror.Errorf(apierror.KindConflict, "feature_level_too_low",
			"%s need feature level %d; the cluster has %d until its upgrade ends", features, release.FeatureLevel3, current.Settings.GetFeatureLevel())
	}
	return nil
}

// ListGroups returns the cursor's groups, in ascending order and without duplicates.
func (f *ChangeFeed) ListGroups() (groupIDs []uint32) {
	for _, group := range f.Cursor.Groups {
		if group.Position != nil {
			groupIDs = append(groupIDs, group.GroupId)
		}
	}
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs)
}

func (f *ChangeFeed) hasDistinctPositions() bool {
	return len(f.Cursor.Groups) > 0 && len(f.ListGroups()) == len(f.Cursor.Groups)
}

// EncodeCursor returns the text from which OpenChangeFeed continues.
func (f *ChangeFeed) EncodeCursor() string {
	encoded, _ := f.Cursor.MarshalVT() // Encoding cannot fail.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// ListChanges calls visit for up to limit changes after the feed's cursor, and advances that. Without a change, the cursor
// is current. A change's key is an index key.
func (r *Reader) ListChanges(feed *ChangeFeed, limit int, visit func(*wire.Change)) (hasMore bool, err error) {
	if err := limits.ValidateListLimit(limit); err != nil {
		return false, err
	}
	if err := r.request.WaitForShare(admission.SizedWork, admission.GetListCost(limit)); err != nil {
		return false, err
	}
	var changes []*wire.Change
	for hasMore = true; hasMore && len(changes) == 0; {
		groups, responses, err := r.callChangeGroups(feed, limit)
		if err != nil {
			return false, err
		}
		changes, hasMore = feed.takeResponses(groups, responses, limit)
	}
	r.service.scheduler.RefundCost(r.request.Tenant.ID, admission.SizedWork, admission.GetListCost(limit-len(changes)))
	for _, change := range changes {
		visit(change)
		if err := r.reservePage(); err != nil {
			return false, err
		}
	}
	return hasMore, nil
}

// callChangeGroups returns responses whose groups together own all of the feed's keys.
func (r *Reader) callChangeGroups(feed *ChangeFeed, limit int) (groups []*wire.GroupPosition, responses []*wire.ListChangesResponse, err error) {
	request, span := r.request, feed.Keys.GetSpan()
	for attempts := request.StartAttempts(inflight.UntilDeadline); attempts.Next() && time.Now().Before(request.Deadline); {
		if groups = feed.Cursor.Groups; len(groups) == 0 {
			for _, groupID := range r.service.Maps.Get().ListSpanGroups(span) {
				groups = append(groups, &wire.GroupPosition{GroupId: groupID})
			}
		}
		calls := make([]*wire.ListChangesRequest, len(groups))
		for index, group := range groups {
			calls[index] = &wire.ListChangesRequest{GroupId: group.GroupId, Span: span, After: group.Position, Limit: uint32(1 + (limit-1)/len(groups))}
		}
		responses, err = r.service.index.ListChanges(request.Task, calls, request.Deadline)
		if err := request.EndIndexCall(); err != nil {
			return nil, nil, err
		}
		if err != nil {
			continue
		}
		if areComplete(responses, span) {
			return groups, responses, nil
		}
		if len(feed.Cursor.Groups) > 0 {
			return nil, nil, errCursorExpired
		}
	}
	return nil, nil, apierror.Unavailablef("the index did not supply the changes: %v", cmp.Or(err, indexclient.ErrScanIncomplete))
}

func areComplete(responses []*wire.ListChangesResponse, span *wire.Span) bool {
	var owned keyspan.Set
	for _, response := range responses {
		if response.IsExpired || len(response.MovedSpans) > 0 {
			return false
		}
		owned = owned.Union(response.OwnedSpans)
	}
	return owned.Covers(span)
}

// takeResponses omits those that would exceed limit. Their groups come first in the next call, so that none starves.
func (f *ChangeFeed) takeResponses(groups []*wire.GroupPosition, responses []*wire.ListChangesResponse, limit int) (changes []*wire.Change, hasMore bool) {
	var omitted, taken []*wire.GroupPosition
	for index, response := range responses {
		if len(changes)+len(response.Changes) > limit {
			omitted = append(omitted, groups[index])
			continue
		}
		changes, hasMore = append(changes, response.Changes...), hasMore || response.HasMore
		taken = append(taken, &wire.GroupPosition{GroupId: groups[index].GroupId, Position: response.Position})
	}
	f.Cursor.Groups = slices.Concat(omitted, taken)
	return changes, hasMore || len(omitted) > 0
}
