package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRevocationRemovesEveryIDOfAToken(t *testing.T) {
	f := newFixture(t)
	f.getState().Header.FeatureLevel = release.FeatureLevel2
	f.apply(&Command_AddToken{&AddToken{Token: &wire.Token{Id: "restored", Hash: newToken("admin").Hash}}})
	f.requireRefused(ReasonConflict, &Command_RevokeToken{&RevokeToken{TokenId: "admin"}})
	f.apply(&Command_AddToken{&AddToken{Token: newToken("other")}})
	f.apply(&Command_RevokeToken{&RevokeToken{TokenId: "admin"}})
	require.False(t, f.isGranted("admin"))
	require.True(t, f.isGranted("other"))
}
