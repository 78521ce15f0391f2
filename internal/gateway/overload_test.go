package gateway

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestPutSendsNoCopyWhileTwoSendWindowsAreFull(t *testing.T) {
	const valueSize = 9 << 20 // fills a send window
	blockedNodes := map[uint32]*sync.RWMutex{4: {}, 5: {}, 6: {}}
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		c.beforeStore = func(nodeID uint32) {
			blockedNodes[nodeID].RLock()
			defer blockedNodes[nodeID].RUnlock()
		}
	})
	blockNode := func(nodeID uint32) (unblock func()) {
		blockedNodes[nodeID].Lock()
		unblock = sync.OnceFunc(blockedNodes[nodeID].Unlock)
		t.Cleanup(unblock)
		return unblock
	}
	blockNode(6)
	for _, letter := range []string{"a", "b"} {
		require.NoError(t, c.putValue(t, strings.Repeat(letter, valueSize), answerTimeout), "one blocked member")
	}
	unblock := blockNode(5)
	require.Error(t, c.putValue(t, strings.Repeat("c", valueSize), time.Second))
	require.ErrorContains(t, c.putValue(t, strings.Repeat("d", valueSize), time.Second), "send windows")
	c.mutex.Lock()
	storedCount := len(c.bodies[4])
	c.mutex.Unlock()
	require.LessOrEqual(t, storedCount, 3, "the member that is not blocked received the fourth value")

	time.AfterFunc(100*time.Millisecond, unblock)
	require.NoError(t, c.putValue(t, strings.Repeat("e", valueSize), answerTimeout))
}
