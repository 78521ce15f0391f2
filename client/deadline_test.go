package client_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func expectDeadline(t *testing.T, expected string, next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, expected, request.Header.Get("X-Write-Deadline"))
		next(writer, request)
	}
}

func refuseDeadline(code, replacement string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Write-Deadline", replacement)
		writer.Header().Set("X-Certkv-Error", code)
		writer.WriteHeader(http.StatusConflict)
		fmt.Fprintf(writer, `{"error": {"code": %q, "message": "scripted refusal"}}`, code)
	}
}

func TestRefusedDeadlineIsReplacedEvenWithoutRetries(t *testing.T) {
	gateway := startGateway(t, expectDeadline(t, "none", refuseDeadline("deadline_required", "first")),
		expectDeadline(t, "first", refuseDeadline("deadline_expired", "second")), expectDeadline(t, "second", acknowledge))
	tenant := newClient(t, client.Config{RetryTimeout: -1}, gateway)
	require.NoError(t, tenant.Delete(t.Context(), "key", nil))
	require.NoError(t, tenant.Delete(t.Context(), "key", nil))
	require.Len(t, gateway.getIdempotencyKeys(), 3+1)

	tenant = newClient(t, client.Config{RetryTimeout: -1}, startGateway(t, refuseDeadline("deadline_expired", "next")))
	require.ErrorIs(t, tenant.Delete(t.Context(), "key", nil), client.ErrUnavailable)
}

func TestDeadlineIsFixedAfterAnUnansweredAttempt(t *testing.T) {
	gateway := startGateway(t, dropConnection, expectDeadline(t, "none", refuseDeadline("deadline_required", "first")),
		expectDeadline(t, "first", dropConnection), expectDeadline(t, "first", refuseDeadline("deadline_expired", "second")), acknowledge)
	require.ErrorIs(t, newClient(t, client.Config{}, gateway).Delete(t.Context(), "key", nil), client.ErrOutcomeUnknown)
	require.Len(t, gateway.getIdempotencyKeys(), 4)
}

func TestLargeValueIsSentOnlyWithADeadline(t *testing.T) {
	issueDeadline := func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, http.MethodHead, request.Method)
		assert.NotEmpty(t, request.Header.Get("X-Renew-Deadline"))
		writer.Header().Set("X-Write-Deadline", "first")
		writer.WriteHeader(http.StatusNotFound)
	}
	tenant := newClient(t, client.Config{}, startGateway(t, issueDeadline, expectDeadline(t, "first", acknowledge)))
	_, err := tenant.Put(t.Context(), "key", make([]byte, 1<<20), nil)
	require.NoError(t, err)
}
