package fairshare

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func acquireAll(pool *Pool, tenantID uint64, size int64) (leases []Lease) {
	for lease, ok := pool.TryAcquire(tenantID, size); ok; lease, ok = pool.TryAcquire(tenantID, size) {
		leases = append(leases, lease)
	}
	return leases
}

func TestOneTenantGetsNineTenthsAndOthersGetTheRest(t *testing.T) {
	pool := NewPool(10_000)
	require.Len(t, acquireAll(pool, 1, 1), 9000)
	require.Len(t, acquireAll(pool, 2, 1), 500)
	for tenantID := range uint64(20) {
		acquireAll(pool, 3+tenantID, 1)
	}
	require.Equal(t, pool.GetCapacity(), pool.GetUsed())
}

func TestThreeStalledTenantsLeaveMemoryForAFourth(t *testing.T) {
	pool := NewPool(512 << 20)
	for index := range uint64(36) {
		pool.Enqueue(1+index%3, 25<<20, func(Lease) {})
	}
	for _, size := range []int64{90_000, 25 << 20} {
		_, ok := pool.TryAcquire(4, size)
		require.True(t, ok, "size=%d", size)
	}
}

func TestFreedCapacityGoesToTheTenantThatHoldsTheLeast(t *testing.T) {
	pool := NewPool(100)
	leases := acquireAll(pool, 1, 10)
	var order []string
	enqueue := func(name string, tenantID uint64, size int64) *Waiter {
		return pool.Enqueue(tenantID, size, func(Lease) { order = append(order, name) })
	}
	enqueue("large", 1, 20)
	enqueue("small", 1, 5)
	other := enqueue("other", 2, 30)
	require.True(t, enqueue("canceled", 3, 20).Cancel())
	for index := range leases {
		leases[index].Release()
	}
	require.Equal(t, []string{"other", "small", "large"}, order)
	require.False(t, other.Cancel())
	require.EqualValues(t, 55, pool.GetUsed())
}

func TestConcurrentLeasesStayWithinTheCapacityAndLeaveNoState(t *testing.T) {
	pool := NewPool(2048)
	var group sync.WaitGroup
	for index := range 32 {
		group.Go(func() {
			granted := make(chan Lease, 1)
			for round := range 500 {
				tenantID, size := uint64(index%5), int64(1)<<((index+round)%11)
				lease, ok := pool.TryAcquire(tenantID, size)
				if !ok {
					pool.Enqueue(tenantID, size, func(lease Lease) { granted <- lease })
					lease = <-granted
				}
				if lease.TryGrow(size + 1); pool.GetUsed() > pool.GetCapacity() {
					t.Errorf("used=%d exceeds the capacity", pool.GetUsed())
				}
				part := lease.Split(size / 2)
				lease.Release()
				part.Release()
			}
		})
	}
	group.Wait()
	require.Zero(t, pool.GetUsed())
	require.Empty(t, pool.tenants)
}
