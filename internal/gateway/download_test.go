package gateway

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// chunksAnswer is what a fake storage node is about to send.
type chunksAnswer struct {
	nodeID     uint32
	start      int
	data, tree []byte
}

func (c *fakeCluster) registerChunks(server *rpc.Server, nodeID uint32) {
	trees := map[body.Hash]body.Tree{}
	wire.FetchChunks.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.FetchChunksRequest) (*wire.FetchChunksResponse, error) {
		c.mutex.Lock()
		isSilent := c.silentNodes[nodeID]
		if c.mutex.Unlock(); isSilent {
			<-ctx.Done()
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		hash := body.Hash(request.Hash)
		data := c.bodies[nodeID][hash]
		if data == nil {
			return &wire.FetchChunksResponse{}, nil
		}
		if c.fetchCount++; trees[hash] == nil {
			_, trees[hash] = body.SumTree(data)
		}
		answer := &chunksAnswer{nodeID: nodeID, start: int(request.Start), data: bytes.Clone(data[request.Start:request.End])}
		if request.NeedsTree {
			answer.tree = bytes.Clone(trees[hash])
		}
		var err error
		if c.onChunks != nil {
			err = c.onChunks(answer)
		}
		call.Reply.Parts = [][]byte{answer.data}
		return &wire.FetchChunksResponse{IsFound: true, Tree: answer.tree}, err
	})
}

func makeRandomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

// startClusterWithValue returns a cluster in which every key has value, which the nodes holderIDs store.
func startClusterWithValue(t *testing.T, value []byte, holderIDs ...uint32) *fakeCluster {
	t.Helper()
	head := newHead(1, string(value))
	return startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return head, nil }
		for _, nodeID := range holderIDs {
			c.bodies[nodeID][body.Hash(head.Hash)] = value
		}
	})
}

func (c *fakeCluster) runLocked(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// recordingOutput calls beforeWrite, unless it is nil, before each write. If isSlow, timed writes stop early.
type recordingOutput struct {
	received    []byte
	isSlow      bool
	beforeWrite func(isTimed bool)
}

func (r *recordingOutput) record(data []byte, isTimed bool) int {
	if r.beforeWrite != nil {
		r.beforeWrite(isTimed)
	}
	r.received = append(r.received, data...)
	return len(data)
}

func (r *recordingOutput) Write(data []byte) (int, error) { return r.record(data, false), nil }

func (r *recordingOutput) Flush() error { return nil }

func (r *recordingOutput) WriteUntil(data []byte, _ time.Time) (int, error) {
	if r.isSlow {
		return r.record(data[:len(data)/3], true), os.ErrDeadlineExceeded
	}
	return r.record(data, true), nil
}

// openRange uses a new tenant, for which nothing is cached, unless tenantID is given.
func (c *fakeCluster) openRange(t *testing.T, selected body.Range, tenantID ...uint64) (*Download, error) {
	t.Helper()
	operation := c.beginOperation(t)
	operation.tenant.ID = append(tenantID, rand.Uint64())[0]
	_, value, err := operation.Get([]byte("key"), func(*wire.Head) (body.Range, bool) { return selected, true })
	return value.Download, err
}

func (c *fakeCluster) requireRange(t *testing.T, value []byte, selected body.Range, tenantID ...uint64) {
	t.Helper()
	download, err := c.openRange(t, selected, tenantID...)
	require.NoError(t, err)
	var output recordingOutput
	require.NoError(t, download.SendTo(&output))
	require.True(t, bytes.Equal(value[selected.Start:selected.End], output.received), "range %v", selected)
}

func TestDownloadReturnsEveryRange(t *testing.T) {
	for _, size := range []int{maxUnstreamedBytes + 1, maxWindowBytes, maxWindowBytes + 1, 3<<20 - 1} {
		value := makeRandomValue(size)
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
	value, movedBytes := makeRandomValue(body.MaxSize), 0
	c := startClusterWithValue(t, value, 4)
	c.runLocked(func() {
		c.onChunks = func(answer *chunksAnswer) error {
			movedBytes += len(answer.data) + len(answer.tree)
			return nil
		}
	})
	countMovedBytes := func(selected body.Range) (byteCount int) {
		c.requireRange(t, value, selected, 1)
		c.runLocked(func() { byteCount, movedBytes = movedBytes, 0 })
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
	value := makeRandomValue(20*body.ChunkSize + 100)
	c, whole := startClusterWithValue(t, value, storageIDs...), body.Range{End: len(value)}
	var damages []func(*chunksAnswer)
	for chunkIndex := range 21 {
		damageChunk := func(answer *chunksAnswer) {
			if offset := chunkIndex*body.ChunkSize + 50 - answer.start; offset >= 0 && offset < len(answer.data) {
				answer.data[offset] ^= 1
			}
		}
		damaged := &chunksAnswer{data: bytes.Clone(value)}
		damageChunk(damaged)
		_, damagedTree := body.SumTree(damaged.data)
		damageTree := func(answer *chunksAnswer) { copy(answer.tree, damagedTree) }
		damages = append(damages, damageChunk, damageTree, func(answer *chunksAnswer) { damageChunk(answer); damageTree(answer) })
	}
	damages = append(damages, func(answer *chunksAnswer) { answer.tree = nil }, func(answer *chunksAnswer) { answer.data = answer.data[1:] })
	for index, damage := range damages {
		damageAllBut := func(intactNodeID uint32) {
			c.runLocked(func() {
				c.onChunks = func(answer *chunksAnswer) error {
					if answer.nodeID != intactNodeID {
						damage(answer)
					}
					return nil
				}
			})
		}
		damageAllBut(6)
		c.requireRange(t, value, whole)

		damageAllBut(0)
		var output recordingOutput
		download, err := c.openRange(t, whole)
		if err == nil {
			err = download.SendTo(&output)
		}
		require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(err).Status, "damage %d", index)
		require.True(t, len(output.received) < len(value) && bytes.HasPrefix(value, output.received), "damage %d", index)
	}
}

func TestDownloadAfterAFaultInMidStream(t *testing.T) {
	value := makeRandomValue(6 << 20)
	overwriteKey := func(c *fakeCluster) {
		newer := newHead(2, string(make([]byte, len(value))))
		c.bodies[4][body.Hash(newer.Hash)] = make([]byte, len(value))
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newer, nil }
	}
	for name, testCase := range map[string]struct {
		injectFault func(*fakeCluster)
		isComplete  bool
	}{
		"holder fails": {func(c *fakeCluster) {
			c.onChunks = func(answer *chunksAnswer) error { return map[uint32]error{4: os.ErrClosed}[answer.nodeID] }
		}, true},
		"holder is silent":   {func(c *fakeCluster) { c.silentNodes = map[uint32]bool{4: true} }, true},
		"key is overwritten": {overwriteKey, true},
		"key is overwritten and body is collected": {func(c *fakeCluster) {
			overwriteKey(c)
			for _, bodies := range c.bodies {
				delete(bodies, body.Sum(value))
			}
		}, false},
	} {
		c := startClusterWithValue(t, value, storageIDs...)
		download, err := c.openRange(t, body.Range{End: len(value)})
		require.NoError(t, err)
		var output recordingOutput
		output.beforeWrite = func(bool) {
			if len(output.received) >= 2<<20 {
				c.runLocked(func() { testCase.injectFault(c) })
				output.beforeWrite = nil
			}
		}
		require.Equal(t, testCase.isComplete, download.SendTo(&output) == nil, name)
		require.Equal(t, testCase.isComplete, len(output.received) == len(value), name)
		require.True(t, bytes.HasPrefix(value, output.received), name)
	}
}

func TestDownloadHoldsOneChunkWhileItWaitsForASlowClient(t *testing.T) {
	for _, size := range []int{maxWindowBytes, 10 << 20} {
		value := makeRandomValue(size)
		c := startClusterWithValue(t, value, 4)
		download, err := c.openRange(t, body.Range{End: size})
		require.NoError(t, err)
		output := recordingOutput{isSlow: true, beforeWrite: func(isTimed bool) {
			heldBytes := 0
			for _, held := range download.window {
				heldBytes += held.Len()
			}
			leasedBytes := int(download.windowLease.GetSize()+download.operation.reservation.GetSize()) - body.GetTreeSize(size)
			require.LessOrEqual(t, heldBytes, leasedBytes)
			require.Equal(t, map[bool]int{true: maxWindowBytes, false: body.ChunkSize}[isTimed], leasedBytes)
		}}
		require.NoError(t, download.SendTo(&output))
		require.True(t, bytes.Equal(value, output.received))
	}
}
