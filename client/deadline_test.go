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

func TestRepeatedCallKeepsTheFirstDeadline(t *testing.T) {
	for _, hasToken := range []bool{true, false} {
		gateway := startGateway(t, refuseDeadline("deadline_required", "first"),
			func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGatewayTimeout) },
			expectDeadline(t, "first;repeated", refuseDeadline("deadline_expired", "second")),
			expectDeadline(t, "first;repeated", acknowledge))
		tenant := newClient(t, client.Config{RetryTimeout: -1}, gateway)
		options := &client.DeleteOptions{IdempotencyKey: "call"}
		for _, isFinal := range []bool{false, true} {
			var unknown *client.OutcomeUnknownError
			require.ErrorAs(t, tenant.Delete(t.Context(), "key", options), &unknown)
			require.ErrorIs(t, unknown, client.ErrOutcomeUnknown)
			require.Equal(t, isFinal, unknown.IsFinal)
			if hasToken { // A new process has only the token.
				tenant = newClient(t, client.Config{RetryTimeout: -1}, gateway)
				options = &client.DeleteOptions{RetryToken: unknown.RetryToken}
			}
		}
		require.NoError(t, tenant.Delete(t.Context(), "key", options))
		require.Equal(t, []string{"call", "call", "call", "call"}, gateway.getIdempotencyKeys())
	}
}

func TestRetryTokenPrecedesItsAttemptAndMustBeWhole(t *testing.T) {
	gateway := startGateway(t, refuseDeadline("deadline_required", "first"), acknowledge)
	tenant := newClient(t, client.Config{}, gateway)
	var tokens []string
	_, err := tenant.Put(t.Context(), "key", nil, &client.PutOptions{IdempotencyKey: "call", OnRetryToken: func(token string) error {
		require.Len(t, gateway.getIdempotencyKeys(), len(tokens))
		tokens = append(tokens, token)
		return nil
	}})
	require.NoError(t, err)
	require.Equal(t, []string{"bm9uZQ.Y2FsbA.3bab1e57", "Zmlyc3Q.Y2FsbA.a0b576f1"}, tokens)

	for length := 1; length < len(tokens[1]); length++ {
		_, err = tenant.Put(t.Context(), "key", nil, &client.PutOptions{RetryToken: tokens[1][:length]})
		require.ErrorIs(t, err, client.ErrInvalid)
	}
	_, err = tenant.Put(t.Context(), "key", nil, &client.PutOptions{OnRetryToken: func(string) error { return assert.AnError }})
	require.ErrorIs(t, err, assert.AnError)
	require.Len(t, gateway.getIdempotencyKeys(), 2)
}
