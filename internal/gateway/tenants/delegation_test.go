package tenants

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestAuthenticationIsDelegatedOnlyWithoutContactAndNeverForARevokedToken(t *testing.T) {
	d, now, token := &Directory{router: &routing.Router{}, tenants: clustermap.NewTenants()}, time.Now(), []byte("token")
	require.False(t, d.CanDelegateAuthentication(nil, now))
	require.True(t, d.CanDelegateAuthentication(token, now))

	d.nodeContactAt.advance(now)
	require.False(t, d.CanDelegateAuthentication(token, now))
	now = now.Add(2 * maxControlSilence)
	require.True(t, d.CanDelegateAuthentication(token, now))

	require.NoError(t, d.tenants.Apply(&wire.TenantDelta{Version: 1}))
	require.False(t, d.CanDelegateAuthentication(token, now))
}
