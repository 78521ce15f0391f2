package credentials

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/receipt"
)

func newTestAuthority(t *testing.T) *Authority {
	t.Helper()
	authority, err := NewAuthority([]string{"127.0.0.1:1"})
	require.NoError(t, err)
	return authority
}

func issueNode(t *testing.T, authority *Authority, name string, role Role) *Node {
	t.Helper()
	node, err := authority.Issue(name, role, "domain")
	require.NoError(t, err)
	return node
}

// completeHandshake returns the identity that the server saw, or the server's error.
func completeHandshake(t *testing.T, client, server *tls.Config) (Identity, error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	go func() { _, _ = io.Copy(io.Discard, tls.Client(dialed, client)) }()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	if err := accepted.(*tls.Conn).Handshake(); err != nil {
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		return Identity{}, err
	}
	return ParseIdentity(accepted.(*tls.Conn).ConnectionState().PeerCertificates[0])
}

func TestOnlyTheClustersNodesCompleteAHandshake(t *testing.T) {
	authority := newTestAuthority(t)
	server, client := issueNode(t, authority, "control", RoleControl), issueNode(t, authority, "gateway", RoleGateway)
	actual, err := completeHandshake(t, client.NewTLSConfig(), server.NewTLSConfig())
	require.NoError(t, err)
	require.Equal(t, Identity{authority.ClusterID(), 2, "gateway", RoleGateway, "domain", client.Identity.CertificateStart}, actual)

	foreign := issueNode(t, newTestAuthority(t), "gateway", RoleGateway).NewTLSConfig().Certificates
	otherKey := []tls.Certificate{{Certificate: [][]byte{server.Certificate}, PrivateKey: client.PrivateKey}}
	for name, certificates := range map[string][]tls.Certificate{"none": nil, "another cluster's": foreign, "another node's": otherKey} {
		invalid := client.NewTLSConfig()
		invalid.Certificates = certificates
		_, err = completeHandshake(t, invalid, server.NewTLSConfig())
		require.Error(t, err, "client certificate: %s", name)
		if certificates != nil {
			_, err = completeHandshake(t, server.NewTLSConfig(), invalid)
			require.Error(t, err, "server certificate: %s", name)
		}
	}
}

func TestEachRoleGetsOnlyItsOwnReceiptKey(t *testing.T) {
	authority := newTestAuthority(t)
	require.Equal(t, authority.ReceiptMasterKey, issueNode(t, authority, "control", RoleControl).ReceiptKey)
	require.Empty(t, issueNode(t, authority, "gateway", RoleGateway).ReceiptKey)
	first, second := issueNode(t, authority, "first", RoleStorage), issueNode(t, authority, "second", RoleStorage)
	verifier, signature := receipt.NewVerifier(authority.ReceiptMasterKey), receipt.NewSigner(first.ReceiptKey).Sign(receipt.Claim{})
	require.True(t, verifier.Verify(first.Identity.NodeID, receipt.Claim{}, signature[:]))
	require.False(t, verifier.Verify(second.Identity.NodeID, receipt.Claim{}, signature[:]))
}

func TestSavedAuthorityRenewsIdentitiesAndReusesNoNodeID(t *testing.T) {
	authority, path := newTestAuthority(t), filepath.Join(t.TempDir(), "authority.json")
	original := issueNode(t, authority, "storage", RoleStorage)
	require.NoError(t, authority.Save(path))
	loaded, err := LoadAuthority(path)
	require.NoError(t, err)

	renewed, err := loaded.Renew("storage")
	require.NoError(t, err)
	require.Equal(t, original.ReceiptKey, renewed.ReceiptKey)
	require.NotEqual(t, original.PrivateKey, renewed.PrivateKey)
	actual, err := completeHandshake(t, renewed.NewTLSConfig(), original.NewTLSConfig())
	require.NoError(t, err)
	require.GreaterOrEqual(t, actual.CertificateStart, original.Identity.CertificateStart)
	actual.CertificateStart = original.Identity.CertificateStart
	require.Equal(t, original.Identity, actual)
	require.EqualValues(t, 2, issueNode(t, loaded, "next", RoleStorage).Identity.NodeID)
	_, err = loaded.Renew("unknown")
	require.ErrorContains(t, err, `"unknown"`)
}

func TestInvalidIssueRequestsTakeNoNodeID(t *testing.T) {
	authority := newTestAuthority(t)
	issueNode(t, authority, "taken", RoleStorage)
	for _, request := range []Identity{
		{Name: "taken", Role: RoleControl, Domain: "domain"},
		{Name: "../name", Role: RoleControl, Domain: "domain"},
		{Name: "name", Role: RoleControl, Domain: ""},
		{Name: "name", Role: "admin", Domain: "domain"},
	} {
		_, err := authority.Issue(request.Name, request.Role, request.Domain)
		require.Error(t, err, "%+v", request)
	}
	require.Len(t, authority.Nodes, 1)
}

func TestNodeCountIsLimited(t *testing.T) {
	authority := newTestAuthority(t)
	authority.Nodes = make([]Identity, maxNodeCount-1)
	issueNode(t, authority, "last", RoleStorage)
	_, err := authority.Issue("refused", RoleStorage, "domain")
	require.ErrorContains(t, err, "the limit is 65536")
}

func TestNodeFileIsPrivateAndVersioned(t *testing.T) {
	expected, path := issueNode(t, newTestAuthority(t), "storage", RoleStorage), filepath.Join(t.TempDir(), "node.json")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, os.Chmod(path, 0o644))
	require.NoError(t, expected.Save(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	actual, err := LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, expected.Identity, actual.Identity)
	require.Equal(t, expected.ReceiptKey, actual.ReceiptKey)
	require.Equal(t, expected.ControlAddresses, actual.ControlAddresses)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(`"format_version": 1`), []byte(`"format_version": 2`), 1), 0o600))
	_, err = LoadNode(path)
	require.ErrorContains(t, err, "format version 2")
}
