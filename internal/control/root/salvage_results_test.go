package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
)

func TestSkippedEntryMakesRequestResultsUnknown(t *testing.T) {
	salvager, unknown := NewSalvager(), &salvage.UnknownKeys{}
	unknown.AddSpan(getRecordSpan(kindNode, 7))
	require.NoError(t, salvager.LoadState(nil, unknown))
	require.NoError(t, salvager.ReplayEntry(nil, consensus.Entry{Data: mustMarshal(&Entry{FeatureLevel: release.FeatureLevel2})}, nil))
	require.True(t, unknown.Contains(makeKey(kindRequestResult, 1)))
}
