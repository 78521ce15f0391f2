package credentials

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func renewNode(t *testing.T, authority *Authority, name string) *Node {
	t.Helper()
	node, err := authority.Renew(name)
	require.NoError(t, err)
	return node
}

func reloadAuthority(t *testing.T, authority *Authority) *Authority {
	t.Helper()
	path := filepath.Join(t.TempDir(), "authority.json")
	require.NoError(t, authority.Save(path))
	loaded, err := LoadAuthority(path)
	require.NoError(t, err)
	return loaded
}

func TestRotationKeepsConsecutiveStepsConnectedAndRetiresThePreviousKey(t *testing.T) {
	authority := newTestAuthority(t)
	previous := issueNode(t, authority, "control", RoleControl)
	retired := reloadAuthority(t, authority)
	for _, step := range []RotationStep{RotationPrepare, RotationPrepare, RotationSwitch, RotationSwitch, RotationFinish, RotationFinish} {
		require.NoError(t, authority.Rotate(step))
		renewed := renewNode(t, authority, "control")
		for _, pair := range [][2]*Node{{previous, renewed}, {renewed, previous}} {
			identity, err := completeHandshake(t, pair[0].NewTLSConfig(), pair[1].NewTLSConfig())
			require.NoError(t, err, "step %s", step)
			require.Equal(t, retired.ClusterID(), identity.ClusterID)
		}
		previous, authority = renewed, reloadAuthority(t, authority)
	}
	client := previous.NewTLSConfig()
	client.Certificates = issueNode(t, retired, "gateway", RoleGateway).NewTLSConfig().Certificates
	_, err := completeHandshake(t, client, previous.NewTLSConfig())
	require.ErrorContains(t, err, "unknown authority")
}

func TestRotationRefusesStepsOutOfOrder(t *testing.T) {
	authority := newTestAuthority(t)
	require.ErrorContains(t, authority.Rotate("start"), `step is "start"`)
	require.ErrorContains(t, authority.Rotate(RotationSwitch), "expected step prepare")
	require.NoError(t, authority.Rotate(RotationPrepare))
	require.ErrorContains(t, authority.Rotate(RotationFinish), "expected step switch")
	require.NoError(t, authority.Rotate(RotationSwitch))
	require.ErrorContains(t, authority.Rotate(RotationPrepare), "expected step finish")
}

func TestCredentialsExpireWithTheirAuthority(t *testing.T) {
	authority := newTestAuthority(t)
	key, err := newSigningKey(authority.clusterID, time.Hour)
	require.NoError(t, err)
	authority.SigningKey = *key
	require.NoError(t, authority.parseCertificate())
	require.WithinDuration(t, time.Now(), issueNode(t, authority, "control", RoleControl).ExpiresAt, 2*time.Hour)

	require.NoError(t, authority.Rotate(RotationPrepare))
	require.NoError(t, authority.Rotate(RotationSwitch))
	require.WithinDuration(t, time.Now().Add(nodeLifetime), renewNode(t, authority, "control").ExpiresAt, time.Hour)
}

func TestRenewalStartsAfterTheLastCertificateUnlessThatIsNotValidYet(t *testing.T) {
	authority := newTestAuthority(t)
	first := issueNode(t, authority, "control", RoleControl)
	authority = reloadAuthority(t, authority)
	require.Greater(t, renewNode(t, authority, "control").Identity.CertificateStart, first.Identity.CertificateStart)

	fastClockStart := authority.advanceCertificateStart("control", time.Now().Add(clockAllowance/2))
	require.Greater(t, renewNode(t, authority, "control").Identity.CertificateStart, fastClockStart.Unix())
	authority.advanceCertificateStart("control", time.Now().Add(2*clockAllowance))
	require.Less(t, renewNode(t, authority, "control").Identity.CertificateStart, time.Now().Unix())
}
