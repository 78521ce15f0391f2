package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedListsDoNotLengthenBatches(t *testing.T) {
	r := New(Config{})
	r.adaptBatchLength([]*pass{{isComplete: true}}, 2*targetBatchWeight)
	require.Equal(t, 1, r.batchLength)
	r.adaptBatchLength([]*pass{{isComplete: false}}, 0)
	require.Equal(t, 1, r.batchLength)
	r.adaptBatchLength([]*pass{{isComplete: true}}, 0)
	require.Equal(t, maxBatchLength, r.batchLength)
}
