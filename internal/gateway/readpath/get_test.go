package readpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestDeposedLeaderCannotAnswerARead(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.Terms[2], c.Terms[3] = 2, 2
		c.OnLookup = func(nodeID uint32, request *wire.LookupRequest) (*wire.Head, error) {
			switch {
			case nodeID == 2:
				return fakecluster.NewHead(2, "new"), nil
			case nodeID == 1 && request.CallerConfirmsTerm:
				return fakecluster.NewHead(1, "old"), nil
			}
			return nil, rpc.NewNotLeaderError(fakecluster.GroupID, 2)
		}
	})
	head, err := c.beginOperation(t).GetHead([]byte("key"))
	require.NoError(t, err)
	require.EqualValues(t, 2, head.Version)
}

func TestGetSkipsCorruptAndSilentCopies(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		hash := body.Sum([]byte("value"))
		c.Bodies[4][hash], c.Bodies[6][hash], c.SilentNodes = []byte("valuE"), []byte("value"), map[uint32]bool{5: true}
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return fakecluster.NewHead(1, "value"), nil }
	})
	result := c.beginOperation(t).GetAndWait(GetRequest{Key: []byte("key")})
	require.NoError(t, result.Err)
	require.Equal(t, "value", string(result.Value.Data))
}

func TestGetOfACollectedBodyReadsTheHeadAgain(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.Bodies[5][body.Sum([]byte("new"))] = []byte("new")
		c.OnLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			if request.CallerConfirmsTerm { // the leader has not applied the overwrite
				return fakecluster.NewHead(1, "old"), nil
			}
			return fakecluster.NewHead(2, "new"), nil
		}
	})
	result := c.beginOperation(t).GetAndWait(GetRequest{Key: []byte("key")})
	require.NoError(t, result.Err)
	require.Equal(t, "new", string(result.Value.Data))
	require.EqualValues(t, 2, result.Head.Version)
}

func TestGetOfAMissingBodyIsUnavailableAndNotAbsent(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return fakecluster.NewHead(1, "lost"), nil }
	})
	result := c.beginOperation(t).GetAndWait(GetRequest{Key: []byte("key")})
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(result.Err).Kind)
}

func TestSearchForAHashIsRepeatedUntilItCoversTheTenant(t *testing.T) {
	expected := fakecluster.NewHead(7, "value")
	encoded, err := expected.MarshalVT()
	require.NoError(t, err)
	c := startFakeCluster(t, func(c *fakeCluster) {
		callCount := 0
		c.OnList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
			callCount++
			return []*wire.ListKeysResponse{
				{SearchedSpans: []*wire.Span{{Start: []byte(string(request.Start) + "m"), End: request.End}}},
				{MatchingHead: encoded},
				{SearchedSpans: []*wire.Span{{Start: request.Start, End: request.End}}},
			}[callCount-1]
		}
	})
	head, err := c.beginOperation(t).FindHash(body.Hash{})
	require.NoError(t, err)
	require.Equal(t, expected.Version, head.Version)
	_, err = c.beginOperation(t).FindHash(body.Hash{})
	require.Equal(t, ErrHashUnknown, err)
}

func TestHeadIsDecodedWithoutAnAllocation(t *testing.T) {
	encoded, err := (&wire.Head{Version: 1, Hash: make([]byte, body.HashSize), ReceiptNodeIds: []uint32{7, 300}}).MarshalVT()
	require.NoError(t, err)
	var head wire.Head
	require.Zero(t, testing.AllocsPerRun(100, func() { _, err = decodeHead(&head, encoded) }))
	require.NoError(t, err)
	require.Equal(t, []uint32{7, 300}, head.ReceiptNodeIds)
}
