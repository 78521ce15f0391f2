package inflight

import (
	"time"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

var errTimeUnknown = apierror.Unavailablef("no index group has reported its time, on which a scoped token's expiry depends; see `certkv status`")

// readTokenTime is clocks.ClusterTime.ReadRange. It waits for the first sample after a start or a pause.
func (r *Request) readTokenTime(now time.Time) (nowMs, latestMs int64, err error) {
	for router := r.admitter.Router; ; now = time.Now() {
		if nowMs, latestMs, ok := router.Time.ReadRange(now, &router.Pauses); ok {
			return nowMs, latestMs, nil
		}
		if !r.awaitClockSamples(now) {
			return 0, 0, errTimeUnknown
		}
	}
}

// ComputeTokenExpiry returns the Unix time at which a scoped token with ttlSeconds ends. It is rounded up.
func (r *Request) ComputeTokenExpiry(ttlSeconds int64) (expiresAt int64, err error) {
	nowMs, _, err := r.readTokenTime(time.Now())
	return (nowMs+999)/1000 + ttlSeconds, err
}

// checkTokenExpiry sets tokenEnd for a request with a scoped token.
func (r *Request) checkTokenExpiry(now time.Time) error {
	nowMs, latestMs, err := r.readTokenTime(now)
	expiry := time.Unix(r.scopedToken.Scope.ExpiresAt, 0).UTC()
	switch {
	case err != nil:
		return err
	case nowMs >= expiry.UnixMilli():
		return apierror.Errorf(apierror.KindUnauthenticated, "token_expired", "the scoped token expired at %s", expiry.Format(time.RFC3339))
	case latestMs >= expiry.UnixMilli():
		return apierror.Unavailablef("the cluster's time is uncertain, and may be past the scoped token's expiry at %s; see `certkv status`",
			expiry.Format(time.RFC3339))
	}
	r.tokenEnd = now.Add(time.Duration(expiry.UnixMilli()-latestMs) * time.Millisecond)
	return nil
}

// LimitToTokenLifetime returns instant, or the expiry of the request's scoped token if that is earlier.
func (r *Request) LimitToTokenLifetime(instant time.Time) time.Time {
	if r.grant.Scope != nil && instant.After(r.tokenEnd) {
		return r.tokenEnd
	}
	return instant
}
