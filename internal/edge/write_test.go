package edge

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttemptsOfAWriteShareAnIdempotencyKeyAndADeadline(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.sendRequest("", "PUT", f.workerdURL+"/key", "fetches a deadline")
	for _, test := range []struct {
		url     string
		headers []string
	}{
		{f.workerdURL + "/key", nil}, {f.nativeURL + "/v1/keys/key", nil},
		{f.nativeURL + "/v1/keys/key", []string{"Idempotency-Key", "own", "X-Write-Deadline", "own"}},
	} {
		f.takeRequests()
		f.setIntercept(func(_ *http.Request, response *httptest.ResponseRecorder) {
			f.setIntercept(nil)
			refuseRequest(response, 504, "outcome_unknown", "no answer")
		})
		require.Equal(t, 200, f.sendRequest("", "PUT", test.url, "value", test.headers...).status)
		attempts := f.takeRequests()
		require.Len(t, attempts, 2)
		for name, pattern := range map[string]string{"Idempotency-Key": "^certkv-single-call:.{20}", "X-Write-Deadline": "^deadline-"} {
			if test.headers != nil {
				pattern = "^own$"
			}
			require.Regexp(t, pattern, attempts[0].Header.Get(name))
			require.Equal(t, attempts[0].Header[name], attempts[1].Header[name])
		}
	}
}

func TestRefusalAfterAnUnansweredAttemptIs504(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, url := range []string{f.workerdURL + "/key", f.nativeURL + "/v1/keys/key"} {
		f.setValue("1", "key", "old")
		f.sendRequest("", "GET", url, "")
		f.setIntercept(func(*http.Request, *httptest.ResponseRecorder) {
			f.setIntercept(func(_ *http.Request, response *httptest.ResponseRecorder) {
				refuseRequest(response, 409, "deadline_expired", "late")
			})
			panic(http.ErrAbortHandler)
		})
		require.Equal(t, 504, f.sendRequest("", "PUT", url, "new").status)
		f.setIntercept(nil)
		f.requireCached("", "new", sourceGateway)
	}
}

func TestCallersTimeoutReachesTheGatewayAndLeavesTheOutcomeOpen(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setIntercept(func(request *http.Request, _ *httptest.ResponseRecorder) { <-request.Context().Done() })
	require.Equal(t, 504, f.sendRequest("", "PUT", f.nativeURL+"/v1/keys/key", "value", "X-Timeout-Ms", "3000").status)
	require.Regexp(t, `^[12]?\d{1,3}$`, f.takeRequests()[0].Header.Get("X-Timeout-Ms"))
}

func TestRateLimitIsReportedAtOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(options *Options) { options.Client.RetryTimeout = 50 * time.Second })
	f.setIntercept(func(_ *http.Request, response *httptest.ResponseRecorder) {
		refuseRequest(response, 429, "rate_limited", "over the limit")
	})
	actual := f.sendRequest("", "PUT", f.workerdURL+"/key", "value")
	require.Equal(t, []any{429, "over the limit"}, []any{actual.status, actual.reason})
	require.Len(t, f.takeRequests(), 1)
}

func TestCopyWithoutADeadlineLosesItsFormType(t *testing.T) {
	t.Parallel()
	const formType = "application/x-www-form-urlencoded"
	f := startFixture(t)
	f.sendRequest("", "POST", f.nativeURL+"/v1/keys/key?from_key=source", "", "Content-Type", formType)
	require.Empty(t, f.takeRequests()[0].Header.Get("Content-Type"))
	f.sendRequest("", "POST", f.nativeURL+"/v1/keys/key?from_key=source", "", "Content-Type", formType, "X-Write-Deadline", "own")
	require.Equal(t, formType, f.takeRequests()[0].Header.Get("Content-Type"))
}
