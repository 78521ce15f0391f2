package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/control"
)

func newControlSpecs() (specs []NodeSpec) {
	for index := range 3 {
		specs = append(specs, NodeSpec{fmt.Sprint("c", index), credentials.RoleControl, fmt.Sprint("d", index), fmt.Sprintf("127.0.0.%d:7500", index+1)})
	}
	return specs
}

func initializeDirectory(t *testing.T) Directory {
	directory := Directory(t.TempDir())
	_, _, err := directory.Initialize(newControlSpecs(), control.GenesisOptions{})
	require.NoError(t, err)
	return directory
}

func TestInitializeRefusesSecondRunAndKeepsSecretsPrivate(t *testing.T) {
	directory := initializeDirectory(t)
	before, err := os.ReadFile(directory.GetAuthorityPath())
	require.NoError(t, err)
	_, _, err = directory.Initialize(newControlSpecs(), control.GenesisOptions{})
	require.ErrorContains(t, err, "initialized before")
	after, err := os.ReadFile(directory.GetAuthorityPath())
	require.NoError(t, err)
	require.Equal(t, before, after)
	for _, path := range []string{directory.GetAuthorityPath(), directory.GetAdminTokenPath(), directory.GetCredentialsPath("c0")} {
		information, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), information.Mode().Perm(), path)
	}
}

func TestInitializeWritesNothingForInvalidNodes(t *testing.T) {
	for expected, change := range map[string]func(*NodeSpec){
		"failure domains": func(node *NodeSpec) { node.Domain = "d1" },
		"as another does": func(node *NodeSpec) { node.Address = "127.0.0.2:7500" },
		"host:port":       func(node *NodeSpec) { node.Address = "0.0.0.0:7500" },
		"does not match":  func(node *NodeSpec) { node.Name = "../c0" },
	} {
		path, specs := filepath.Join(t.TempDir(), "new"), newControlSpecs()
		change(&specs[0])
		_, _, err := Directory(path).Initialize(specs, control.GenesisOptions{})
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, path)
	}
}

func TestConcurrentIssuersGetDistinctNodeIDs(t *testing.T) {
	const issuerCount = 16
	directory := initializeDirectory(t)
	var issuers errgroup.Group
	for index := range issuerCount {
		issuers.Go(func() error {
			return directory.Issue([]NodeSpec{{Name: fmt.Sprint("s", index), Role: credentials.RoleStorage, Domain: "d0"}})
		})
	}
	require.NoError(t, issuers.Wait())
	nodeIDs := map[uint32]bool{}
	for index := range issuerCount {
		node, err := credentials.LoadNode(directory.GetCredentialsPath(fmt.Sprint("s", index)))
		require.NoError(t, err)
		nodeIDs[node.Identity.NodeID] = true
	}
	require.Len(t, nodeIDs, issuerCount)
}

func TestIssueIsAllOrNothing(t *testing.T) {
	directory := initializeDirectory(t)
	valid := NodeSpec{Name: "s0", Role: credentials.RoleStorage, Domain: "d0"}
	require.ErrorContains(t, directory.Issue([]NodeSpec{valid, newControlSpecs()[0]}), "issued before")
	require.NoFileExists(t, directory.GetCredentialsPath("s0"))
	require.NoError(t, directory.Issue([]NodeSpec{valid}))
}

func TestRenewKeepsIdentity(t *testing.T) {
	directory := initializeDirectory(t)
	before, err := credentials.LoadNode(directory.GetCredentialsPath("c1"))
	require.NoError(t, err)
	renewedCount, err := directory.Renew(nil)
	require.NoError(t, err)
	require.Equal(t, 3, renewedCount)
	after, err := credentials.LoadNode(directory.GetCredentialsPath("c1"))
	require.NoError(t, err)
	after.Identity.CertificateStart = before.Identity.CertificateStart
	require.Equal(t, before.Identity, after.Identity)
	require.NotEqual(t, before.PrivateKey, after.PrivateKey)
}

func TestRotationAcceptsBothReceiptKeysUntilTheNextRenewal(t *testing.T) {
	directory := initializeDirectory(t)
	require.NoError(t, directory.Issue([]NodeSpec{{Name: "s0", Role: credentials.RoleStorage, Domain: "d0"}}))
	loadNode := func(name string) *credentials.Node {
		node, err := credentials.LoadNode(directory.GetCredentialsPath(name))
		require.NoError(t, err)
		return node
	}
	isAccepted := func(storage *credentials.Node) bool {
		control, signature := loadNode("c0"), receipt.NewSigner(storage.ReceiptKey).Sign(receipt.Claim{})
		return receipt.NewVerifier(control.ListReceiptKeys()...).Verify(storage.Identity.NodeID, receipt.Claim{}, signature[:])
	}
	previous := loadNode("s0")
	renewedCount, err := directory.RotateReceiptKey()
	require.NoError(t, err)
	require.Equal(t, 4, renewedCount)
	require.True(t, isAccepted(previous))
	require.True(t, isAccepted(loadNode("s0")))

	// A repetition, or another change of credentials, can precede the restart of the storage nodes.
	intermediate := loadNode("s0")
	_, err = directory.Renew([]string{"s0"})
	require.NoError(t, err)
	_, err = directory.RotateReceiptKey()
	require.NoError(t, err)
	_, err = directory.RotateAuthority(credentials.RotationPrepare)
	require.NoError(t, err)
	require.NotEqual(t, intermediate.ReceiptKey, loadNode("s0").ReceiptKey)
	require.True(t, isAccepted(previous) && isAccepted(intermediate) && isAccepted(loadNode("s0")))

	_, err = directory.Renew([]string{"c0"})
	require.NoError(t, err)
	require.False(t, isAccepted(previous) || isAccepted(intermediate))
	require.True(t, isAccepted(loadNode("s0")))
	previous.ReceiptKey = receipt.DeriveNodeKey(nil, previous.Identity.NodeID)
	require.False(t, isAccepted(previous), "an absent previous_receipt_key must not count as an empty key")
}
