package readpath

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

// startClusterWithValue returns a cluster in which every key has value, which the nodes holderIDs store.
func startClusterWithValue(t *testing.T, value []byte, holderIDs ...uint32) *fakeCluster {
	t.Helper()
	head := fakecluster.NewHead(1, string(value))
	return startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return head, nil }
		for _, nodeID := range holderIDs {
			c.Bodies[nodeID][body.Hash(head.Hash)] = value
		}
	})
}

// openRange uses a new tenant, for which nothing is cached, unless tenantID is given.
func (c *fakeCluster) openRange(t *testing.T, selected body.Range, tenantID ...uint64) (*Download, error) {
	t.Helper()
	operation := c.beginOperation(t)
	operation.request.Tenant.ID = append(tenantID, rand.Uint64())[0]
	result := operation.GetAndWait(GetRequest{Key: []byte("key"), Range: ByteRange{true, selected.Start, selected.End}})
	return result.Value.Download, result.Err
}

func (c *fakeCluster) requireRange(t *testing.T, value []byte, selected body.Range, tenantID ...uint64) {
	t.Helper()
	download, err := c.openRange(t, selected, tenantID...)
	require.NoError(t, err)
	var output fakecluster.RecordingOutput
	require.NoError(t, download.SendTo(&output))
	require.True(t, bytes.Equal(value[selected.Start:selected.End], output.Received), "range %v", selected)
}

func TestDownloadReturnsEveryRange(t *testing.T) {
	for _, size := range []int{maxUnstreamedBytes + 1, maxWindowBytes, maxWindowBytes + 1, 3<<20 - 1} {
		value := fakecluster.MakeRandomValue(size)
		c := startClusterWithValue(t, value, 5)
		for range 40 {
			start := rand.IntN(size)
			selected := body.Range{Start: start, End: start + 1 + rand.IntN(size-start)>>rand.IntN(10)}
			c.requireRange(t, value, selected)
			c.requireRange(t, value, selected, 1) // partly cached
		}
		c.requireRange(t, value, body.Range{End: size}, 1)
		items, err := c.beginOperation(t).GetMany([][]byte{[]byte("key")}, size, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, items[0].Value))
	}
}

func TestShortRangeFetchesOnlyItsChunksAndHotValueIsCached(t *testing.T) {
	value, movedBytes := fakecluster.MakeRandomValue(body.MaxSize), 0
	c := startClusterWithValue(t, value, 4)
	c.RunLocked(func() {
		c.OnChunks = func(answer *fakecluster.ChunksAnswer) error {
			movedBytes += len(answer.Data) + len(answer.Tree)
			return nil
		}
	})
	countMovedBytes := func(selected body.Range) (byteCount int) {
		c.requireRange(t, value, selected, 1)
		c.RunLocked(func() { byteCount, movedBytes = movedBytes, 0 })
		return byteCount
	}
	acrossPieces, whole := body.Range{Start: 8<<20 - 512, End: 8<<20 + 512}, body.Range{End: len(value)}
	require.InDelta(t, 2*body.ChunkSize, countMovedBytes(acrossPieces), float64(2*body.GetTreeSize(len(value))))
	require.Zero(t, countMovedBytes(acrossPieces))
	require.InEpsilon(t, len(value), countMovedBytes(whole), 0.002)
	require.Zero(t, countMovedBytes(whole))
	require.Zero(t, countMovedBytes(body.Range{Start: 1, End: 2}))
}

func TestDownloadSendsNoUnverifiedByte(t *testing.T) {
	value := fakecluster.MakeRandomValue(20*body.ChunkSize + 100)
	c, whole := startClusterWithValue(t, value, fakecluster.StorageIDs...), body.Range{End: len(value)}
	var damages []func(*fakecluster.ChunksAnswer)
	for chunkIndex := range 21 {
		damageChunk := func(answer *fakecluster.ChunksAnswer) {
			if offset := chunkIndex*body.ChunkSize + 50 - answer.Start; offset >= 0 && offset < len(answer.Data) {
				answer.Data[offset] ^= 1
			}
		}
		damaged := &fakecluster.ChunksAnswer{Data: bytes.Clone(value)}
		damageChunk(damaged)
		_, damagedTree := body.SumTree(damaged.Data)
		damageTree := func(answer *fakecluster.ChunksAnswer) { copy(answer.Tree, damagedTree) }
		damages = append(damages, damageChunk, damageTree, func(answer *fakecluster.ChunksAnswer) { damageChunk(answer); damageTree(answer) })
	}
	damages = append(damages, func(answer *fakecluster.ChunksAnswer) { answer.Tree = nil }, func(answer *fakecluster.ChunksAnswer) { answer.Data = answer.Data[1:] })
	for index, damage := range damages {
		damageAllBut := func(intactNodeID uint32) {
			c.RunLocked(func() {
				c.OnChunks = func(answer *fakecluster.ChunksAnswer) error {
					if answer.NodeID != intactNodeID {
						damage(answer)
					}
					return nil
				}
			})
		}
		damageAllBut(6)
		c.requireRange(t, value, whole)

		damageAllBut(0)
		var output fakecluster.RecordingOutput
		download, err := c.openRange(t, whole)
		if err == nil {
			err = download.SendTo(&output)
		}
		require.Equal(t, apierror.KindUnavailable, apierror.Classify(err).Kind, "damage %d", index)
		require.True(t, len(output.Received) < len(value) && bytes.HasPrefix(value, output.Received), "damage %d", index)
	}
}

func TestDownloadAfterAFaultInMidStream(t *testing.T) {
	value := fakecluster.MakeRandomValue(12 << 20) // The fault precedes the last fetch, also with a deep window.
	overwriteKey := func(c *fakeCluster) {
		newer := fakecluster.NewHead(2, string(make([]byte, len(value))))
		c.Bodies[4][body.Hash(newer.Hash)] = make([]byte, len(value))
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newer, nil }
	}
	for name, testCase := range map[string]struct {
		injectFault func(*fakeCluster)
		isComplete  bool
	}{
		"holder fails": {func(c *fakeCluster) {
			c.OnChunks = func(answer *fakecluster.ChunksAnswer) error { return map[uint32]error{4: os.ErrClosed}[answer.NodeID] }
		}, true},
		"holder is silent":   {func(c *fakeCluster) { c.SilentNodes = map[uint32]bool{4: true} }, true},
		"key is overwritten": {overwriteKey, true},
		"key is overwritten and body is collected": {func(c *fakeCluster) {
			overwriteKey(c)
			for _, bodies := range c.Bodies {
				delete(bodies, body.Sum(value))
			}
		}, false},
	} {
		c := startClusterWithValue(t, value, fakecluster.StorageIDs...)
		download, err := c.openRange(t, body.Range{End: len(value)})
		require.NoError(t, err)
		var output fakecluster.RecordingOutput
		output.BeforeWrite = func(bool) {
			if len(output.Received) >= 2<<20 {
				c.RunLocked(func() { testCase.injectFault(c) })
				output.BeforeWrite = nil
			}
		}
		require.Equal(t, testCase.isComplete, download.SendTo(&output) == nil, name)
		require.Equal(t, testCase.isComplete, len(output.Received) == len(value), name)
		require.True(t, bytes.HasPrefix(value, output.Received), name)
	}
}

func TestOnlyLateAndSimultaneousPiecesShowADistantSource(t *testing.T) {
	start := time.Now()
	for _, test := range []struct {
		latency, gap time.Duration
		isDistant    bool
	}{
		{50 * time.Millisecond, time.Millisecond, true}, {50 * time.Millisecond, -time.Millisecond, true},
		{50 * time.Millisecond, 25 * time.Millisecond, false}, {time.Millisecond, 0, false},
	} {
		var observed pipeline
		require.False(t, observed.recordFetch(start, start.Add(test.latency-test.gap)), "first piece")
		require.Equal(t, test.isDistant, observed.recordFetch(start, start.Add(test.latency)), "%+v", test)
	}
}

func TestDeepWindowStaysWithinItsLeasesAndIsReleased(t *testing.T) {
	for _, size := range []int{3<<20 + 1, 20 << 20} {
		value := fakecluster.MakeRandomValue(size)
		c := startClusterWithValue(t, value, 4)
		download, err := c.openRange(t, body.Range{Start: 1, End: size})
		require.NoError(t, err)
		download.deepenWindow()
		maxHeldBytes := 0
		var output fakecluster.RecordingOutput
		output.BeforeWrite = func(bool) {
			heldBytes := 0
			for _, held := range download.window {
				heldBytes += held.Len()
			}
			maxHeldBytes = max(maxHeldBytes, heldBytes)
			require.LessOrEqual(t, heldBytes, int(download.windowLease.GetSize()+download.pipeline.lease.GetSize())+body.ChunkSize)
			output.IsSlow = len(output.Received) > size/2
		}
		require.NoError(t, download.SendTo(&output))
		require.True(t, bytes.Equal(value[1:], output.Received))
		require.Equal(t, min(size, deepWindowFactor*maxWindowBytes), maxHeldBytes)
		download.close()
		require.True(t, download.reader.service.deepWindows.TryAcquire(maxDeepWindowCount))
	}
}

func TestDownloadHoldsOneChunkWhileItWaitsForASlowClient(t *testing.T) {
	for _, size := range []int{maxWindowBytes, 10 << 20} {
		value := fakecluster.MakeRandomValue(size)
		c := startClusterWithValue(t, value, 4)
		download, err := c.openRange(t, body.Range{End: size})
		require.NoError(t, err)
		output := fakecluster.RecordingOutput{IsSlow: true, BeforeWrite: func(isTimed bool) {
			heldBytes := 0
			for _, held := range download.window {
				heldBytes += held.Len()
			}
			leasedBytes := int(download.windowLease.GetSize()+download.reader.request.Reservation.GetSize()) - body.GetTreeSize(size)
			require.LessOrEqual(t, heldBytes, leasedBytes)
			require.Equal(t, map[bool]int{true: maxWindowBytes, false: body.ChunkSize}[isTimed], leasedBytes)
		}}
		require.NoError(t, download.SendTo(&output))
		require.True(t, bytes.Equal(value, output.Received))
	}
}
