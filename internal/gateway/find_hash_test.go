package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestSearchForAHashIsRepeatedUntilItCoversTheTenant(t *testing.T) {
	expected := newHead(7, "value")
	encoded, err := expected.MarshalVT()
	require.NoError(t, err)
	c := startFakeCluster(t, func(c *fakeCluster) {
		callCount := 0
		c.onList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
			callCount++
			return []*wire.ListKeysResponse{
				{SearchedSpans: []*wire.Span{{Start: []byte(string(request.Start) + "m"), End: request.End}}},
				{MatchingHead: encoded},
				{SearchedSpans: []*wire.Span{{Start: request.Start, End: request.End}}},
			}[callCount-1]
		}
	})
	head, err := c.beginOperation(t).findSource(CopySource{})
	require.NoError(t, err)
	require.Equal(t, expected.Version, head.Version)
	_, err = c.beginOperation(t).findSource(CopySource{})
	require.Equal(t, errHashUnknown, err)
}
