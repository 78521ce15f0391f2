package client_test

import (
	"cmp"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/affinity"
)

func TestRequestsFollowTheAffinity(t *testing.T) {
	var nextStatus atomic.Int64
	respond := func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(affinity.RequestHeader) != "" {
			writer.Header().Set(affinity.ResponseHeader, "40000/1")
		}
		respondWithError(int(cmp.Or(nextStatus.Swap(0), http.StatusNotFound)))(writer, request)
	}
	gateways := []*scriptedGateway{startGateway(t, respond), startGateway(t, respond), startGateway(t, respond), startGateway(t, respond)}
	slices.SortFunc(gateways, func(a, b *scriptedGateway) int { return cmp.Compare(a.URL, b.URL) })
	tenant := newClient(t, client.Config{}, gateways[3], gateways[2], gateways[0], gateways[1])
	countRequests := func(getCount int) (counts [4]int) {
		for index, gateway := range gateways {
			counts[index] -= len(gateway.getIdempotencyKeys())
		}
		for range getCount {
			_, err := tenant.GetUsage(t.Context())
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		for index, gateway := range gateways {
			counts[index] += len(gateway.getIdempotencyKeys())
		}
		return counts
	}
	countRequests(1)
	require.Equal(t, [4]int{0, 0, 5, 0}, countRequests(5))
	gateways[2].Close()
	require.Equal(t, [4]int{5, 0, 0, 0}, countRequests(5))
	nextStatus.Store(http.StatusTooManyRequests)
	countRequests(1)
	require.Equal(t, [4]int{2, 2, 0, 2}, countRequests(6), "a rate limit applies on each gateway")
}
