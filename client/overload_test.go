package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func refuseAsOverloaded(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("X-Certkv-Error", "overloaded")
	writer.WriteHeader(http.StatusServiceUnavailable)
	fmt.Fprint(writer, `{"error": {"code": "overloaded", "message": "scripted error"}}`)
}

func TestRemainingTimeIsSentToTheGateway(t *testing.T) {
	headers := make(chan string, 2)
	tenant := newClient(t, client.Config{}, startGateway(t, func(writer http.ResponseWriter, request *http.Request) {
		headers <- request.Header.Get("X-Timeout-Ms")
		respondWithValue("v", "v")(writer, request)
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	for _, callContext := range []context.Context{t.Context(), ctx} {
		_, err := tenant.Get(callContext, "key", nil)
		require.NoError(t, err)
	}
	require.Empty(t, <-headers)
	remaining, err := strconv.Atoi(<-headers)
	require.NoError(t, err)
	deadline, _ := ctx.Deadline()
	require.GreaterOrEqual(t, int64(remaining), time.Until(deadline).Milliseconds())
	require.LessOrEqual(t, remaining, 8000)
}

func TestRetriesAfterAnOverloadStayWithinTheBudget(t *testing.T) {
	const callCount = 300
	gateway := startGateway(t, refuseAsOverloaded)
	tenant, startedAt := newClient(t, client.Config{RetryTimeout: 2 * time.Second}, gateway), time.Now()
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			_, err := tenant.Get(t.Context(), "key", nil)
			assert.ErrorIs(t, err, client.ErrUnavailable)
		})
	}
	calls.Wait()
	// Some requests only try to open a stream.
	require.Less(t, len(gateway.getIdempotencyKeys()), callCount+200+callCount/10+int(20*time.Since(startedAt).Seconds())+50)
}

func TestOverloadedGatewayIsSkippedOnlyByTheRefusedCall(t *testing.T) {
	first, second := startGateway(t, refuseAsOverloaded), startGateway(t, respondWithValue("v", "v"))
	tenant := newClient(t, client.Config{}, first, second)
	const callCount = 10
	for range callCount {
		_, err := tenant.Get(t.Context(), "key", nil)
		require.NoError(t, err)
	}
	require.Greater(t, len(first.getIdempotencyKeys()), 1)
	require.LessOrEqual(t, len(first.getIdempotencyKeys()), callCount)
}

func TestOverloadedGatewayIsTriedAgainIfTheOtherIsDown(t *testing.T) {
	overloaded, down := startGateway(t, refuseAsOverloaded, respondWithValue("v", "v")), startGateway(t, respondAsProxy(502))
	_, err := newClient(t, client.Config{}, overloaded, down).Get(t.Context(), "key", nil)
	require.NoError(t, err)
	require.LessOrEqual(t, len(down.getIdempotencyKeys()), 1)
}
