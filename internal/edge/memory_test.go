package edge

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStalledUploadsOfOneTenantLeaveMemoryForAnother(t *testing.T) {
	t.Parallel()
	const budget = 64 << 20
	f := startFixture(t, func(options *Options) { options.MemoryBudgetBytes = budget })
	for range 40 {
		f.startRawRequest(fmt.Sprintf("PUT /key HTTP/1.1\r\nHost: test\r\nX-Tenant-Id: 1\r\nContent-Length: %d\r\n\r\nstart", 4<<20))
	}
	waitUntil(t, func() bool { return f.server.slots.GetUsed() == 40 && f.server.memory.CountWaiters(1) > 0 })
	require.LessOrEqual(t, f.server.memory.GetUsed(), int64(budget))
	content := strings.Repeat("x", 5<<20)
	require.Equal(t, 200, f.sendRequest("2", "PUT", f.workerdURL+"/key", content).status)
	require.Len(t, f.getCached("2").content, len(content))
}

func TestGetsBeyondTheBudgetWaitAndReleaseTheirMemory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(options *Options) { options.MemoryBudgetBytes, options.CacheBytes = 8<<20, 1<<20 })
	content := strings.Repeat("x", 3<<20)
	f.setValue("1", "key", content)
	blocking, _ := f.server.memory.TryAcquire(2, 7<<20)
	var gets sync.WaitGroup
	for range 4 {
		gets.Go(func() { assert.Len(t, f.sendRequest("", "GET", f.workerdURL+"/key", "").content, len(content)) })
		gets.Go(func() {
			assert.Len(t, f.sendRequest("", "GET", f.nativeURL+"/v1/keys/key", "", "If-Match", "*").content, len(content))
		})
		gets.Go(func() {
			assert.Equal(t, 200, f.sendRequest("", "POST", f.workerdURL+"/bulk/get", `{"keys":["key"]}`).status)
		})
	}
	waitUntil(t, func() bool { return f.server.memory.CountWaiters(1) == 12 })
	blocking.Release()
	gets.Wait()
	waitUntil(t, func() bool { return f.server.memory.GetUsed() == 0 && f.server.slots.GetUsed() == 0 })
}

func TestTenantWithItsShareOfCallsIsRefusedAlone(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	_, ok := f.server.slots.TryAcquire(1, maxCallCount*9/10)
	require.True(t, ok)
	require.Equal(t, 503, f.getCached("").status)
	require.Equal(t, 404, f.getCached("2").status)
}
