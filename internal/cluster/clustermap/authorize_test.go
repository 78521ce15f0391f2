package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// An outdated copy of the authority issues an id for a second time.
func TestAuthorizeRefusesTheIDOfAnotherNode(t *testing.T) {
	current := &Map{Nodes: map[uint32]*wire.Node{4: {Id: 4, Name: "c4", Domain: "d"}}}
	require.NoError(t, current.Authorize(credentials.Identity{NodeID: 4, Name: "c4", Domain: "d"}))
	require.NoError(t, current.Authorize(credentials.Identity{NodeID: 5, Name: "c5", Domain: "d"}))
	require.ErrorContains(t, current.Authorize(credentials.Identity{NodeID: 4, Name: "c5", Domain: "d"}), "belongs to c4")
	require.ErrorContains(t, current.Authorize(credentials.Identity{NodeID: 4, Name: "c4", Domain: "a"}), "belongs to c4")
}
