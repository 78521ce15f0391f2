package httpio

import (
	"cmp"
	"net/http"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

var statuses = map[apierror.Kind]int{
	apierror.KindInvalid:           http.StatusBadRequest,
	apierror.KindUnauthenticated:   http.StatusUnauthorized,
	apierror.KindForbidden:         http.StatusForbidden,
	apierror.KindNotFound:          http.StatusNotFound,
	apierror.KindMethodUnsupported: http.StatusMethodNotAllowed,
	apierror.KindConflict:          http.StatusConflict,
	apierror.KindGone:              http.StatusGone,
	apierror.KindConditionFailed:   http.StatusPreconditionFailed,
	apierror.KindTooLarge:          http.StatusRequestEntityTooLarge,
	apierror.KindRangeEmpty:        http.StatusRequestedRangeNotSatisfiable,
	apierror.KindNotBatchable:      http.StatusMisdirectedRequest,
	apierror.KindKeyReused:         http.StatusUnprocessableEntity,
	apierror.KindRateLimited:       http.StatusTooManyRequests,
	apierror.KindUnavailable:       http.StatusServiceUnavailable,
	apierror.KindOutcomeUnknown:    http.StatusGatewayTimeout,
}

// GetStatus returns the HTTP status of a failure, which both APIs share.
func GetStatus(failure *apierror.Error) int {
	return cmp.Or(statuses[failure.Kind], http.StatusInternalServerError)
}

// FindKind returns the kind of a failure that the root leader's admin API has answered with status.
func FindKind(status int) apierror.Kind {
	for kind, candidate := range statuses {
		if candidate == status {
			return kind
		}
	}
	return apierror.KindOutcomeUnknown
}
