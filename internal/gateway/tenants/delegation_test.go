package tenants

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestOnlyFewRequestsAreDelegatedAndNoneWithARevokedToken(t *testing.T) {
	d, now, token := &Directory{tenants: clustermap.NewTenants()}, time.Now(), []byte("token")
	require.Nil(t, d.DelegateAuthentication(nil, now))
	var finish func()
	for range maxDelegatedCount {
		finish = d.DelegateAuthentication(token, now)
		require.NotNil(t, finish)
	}
	require.Nil(t, d.DelegateAuthentication(token, now))
	finish()

	d.nodeContactAt.advance(now)
	require.Nil(t, d.DelegateAuthentication(token, now))
	now = now.Add(2 * maxControlSilence)
	d.DelegateAuthentication(token, now)()

	require.NoError(t, d.tenants.Apply(&wire.TenantDelta{Version: 1}))
	require.Nil(t, d.DelegateAuthentication(token, now))
}
