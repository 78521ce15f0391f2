package edge_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

// requireExactCount takes the results of increments by 1 of a key that was absent.
func requireExactCount(t testing.TB, results []client.Counter) {
	slices.SortFunc(results, func(a, b client.Counter) int { return int(a.Value - b.Value) })
	for index, result := range results {
		require.EqualValues(t, index+1, result.Value)
		require.True(t, index == 0 || result.Version > results[index-1].Version, "value %d has no higher version", result.Value)
	}
}

func (h *host) enableAtomicWrites(t testing.TB) {
	_, err := h.admin.UpdateTenant(t.Context(), "default", admin.UpdateTenantRequest{HasAtomicWrites: new(true)})
	require.NoError(t, err)
}

func TestIncrementsAndAtomicWritesThroughTwoGatewaysAndTheEdgeProcess(t *testing.T) {
	testcluster.AcquireSlot(t)
	h, ctx := startHost(t, 2), t.Context()
	local, remote := connect(t, h.Token, h.nativeURL), connect(t, h.Token, h.Admin.Endpoints[0])
	stores := []*client.Client{local, remote, connect(t, h.Token, h.Admin.Endpoints[1])}

	t.Run("concurrent repetitions count once", func(t *testing.T) {
		const incrementCount, copyCount = 400, 3
		var results [copyCount][incrementCount]client.Counter
		require.NoError(t, runConcurrently(incrementCount*copyCount, 64, func(index int) error {
			result, err := stores[index%copyCount].Increment(ctx, "repeated", 1, &client.IncrementOptions{IdempotencyKey: fmt.Sprint(index / copyCount)})
			if err == nil {
				results[index%copyCount][index/copyCount] = *result
			}
			return err
		}))
		require.Equal(t, results[0], results[1])
		require.Equal(t, results[0], results[2])
		requireExactCount(t, results[0][:])
	})

	t.Run("only the increments beyond the limit overflow", func(t *testing.T) {
		const remainingCount, start = 20, math.MaxInt64 - 20
		_, err := remote.Put(ctx, "high", fmt.Append(nil, start), nil)
		require.NoError(t, err)
		results := make([]client.Counter, 5*remainingCount)
		require.NoError(t, runConcurrently(len(results), len(results), func(index int) error {
			result, err := stores[index%len(stores)].Increment(ctx, "high", 1, nil)
			if err == nil {
				results[index] = client.Counter{Value: result.Value - start, Version: result.Version}
			} else if errors.Is(err, client.ErrConflict) {
				return nil
			}
			return err
		}))
		results = slices.DeleteFunc(results, func(result client.Counter) bool { return result.Version == 0 })
		require.Len(t, results, remainingCount)
		requireExactCount(t, results)
	})

	t.Run("the cache forgets exactly the written keys", func(t *testing.T) {
		h.enableAtomicWrites(t)
		keys := []string{"incremented", "put", "deleted", "other"}
		readCached := func() (values []string) {
			for _, key := range keys {
				item, err := local.Get(ctx, key, &client.GetOptions{CacheTTL: time.Hour})
				if errors.Is(err, client.ErrNotFound) {
					item, err = &client.Item{}, nil
				}
				require.NoError(t, err)
				values = append(values, string(item.Value))
			}
			return values
		}
		for _, key := range keys {
			_, err := local.Put(ctx, key, []byte("1"), nil)
			require.NoError(t, err)
		}
		readCached()
		_, err := remote.Put(ctx, "other", []byte("2"), nil)
		require.NoError(t, err)
		_, err = local.Increment(ctx, "incremented", 1, nil)
		require.NoError(t, err)
		write := client.AtomicWrite{Puts: []client.AtomicPut{{Key: "put", Value: []byte("2")}}, Deletes: []string{"deleted"}}
		_, err = local.WriteAtomically(ctx, write, nil)
		require.NoError(t, err)
		require.Equal(t, []string{"2", "2", "", "1"}, readCached())

		write.Checks = []client.Check{{Key: "put"}}
		_, err = local.WriteAtomically(ctx, write, nil)
		failure, _ := errors.AsType[*client.CheckError](err)
		require.Equal(t, write.Checks, failure.FailedChecks)
	})
}
