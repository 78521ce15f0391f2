package control

import (
	"context"
	"crypto/rand"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// createTokenSecret precedes a cluster's first scoped token.
func (n *controlNode) createTokenSecret(ctx context.Context, _ *rpc.Incoming, _ *wire.Empty) (*wire.Empty, error) {
	leader, err := n.getLeader()
	if err != nil {
		return nil, err
	}
	switch state := leader.GetState(); {
	case len(state.Header.TokenSecret) > 0:
		return &wire.Empty{}, nil
	case !state.Map.HasFeatureLevel(release.FeatureLevel3) || !state.Map.IsTrusted():
		return nil, rpc.Errorf(rpc.CodeUnavailable, "a token secret needs feature level %d, and a history that the storage nodes have confirmed", release.FeatureLevel3)
	}
	change := &root.SetTokenSecret{Secret: make([]byte, clustermap.TokenSecretSize)}
	rand.Read(change.Secret)
	witnessed := &witnessedLeader{leader: leader}
	defer witnessed.WaitForWitnesses()
	return &wire.Empty{}, witnessed.Propose(ctx, &root.Command{Kind: &root.Command_SetTokenSecret{SetTokenSecret: change}})
}
