package testcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/localcluster"
)

const duplicateSuffix = "-duplicate"

// DuplicateNode adds a stopped node that has the credentials of the named one, another address and an empty
// directory. It returns the name under which the other methods know it. ListNodes omits it.
func (c *Cluster) DuplicateNode(name string) string {
	original := c.GetNode(name)
	octets := netip.MustParseAddr(original.SourceIP).As4()
	octets[2] += 50
	address := netip.AddrPortFrom(netip.AddrFrom4(octets), netip.MustParseAddrPort(original.Address).Port())
	duplicateName := name + duplicateSuffix

	description, err := c.launcher.Describe()
	require.NoError(c.t, err)
	description.Nodes = append(description.Nodes, localcluster.Node{
		Name: duplicateName, Role: original.Role, Domain: original.Domain, Address: address.String(), SourceIP: address.Addr().String(),
	})
	encoded, err := json.Marshal(description)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.GetDirectory(), localcluster.DescriptionFileName), encoded, 0o600))

	duplicate := c.GetNode(duplicateName)
	runCommand(c.t, "cp", "-a", original.CredentialsFile, duplicate.CredentialsFile)
	require.NoError(c.t, os.Mkdir(duplicate.DataDirectory, 0o700))
	c.stoppedNodes[duplicateName] = true
	c.t.Cleanup(func() { require.NoError(c.t, c.killDuplicate(duplicateName)) })
	return duplicateName
}

func (c *Cluster) killDuplicate(name string) error {
	c.stoppedNodes[name] = true
	return c.launcher.KillNodes(context.Background(), name)
}

// SetFlags sets the named node's further flags, for its next start.
func (c *Cluster) SetFlags(name string, flags ...string) {
	require.NoError(c.t, c.launcher.SetArguments(name, flags...))
}

// StartRefusedNode starts the named node, which must exit with expectedText in its log.
func (c *Cluster) StartRefusedNode(name, expectedText string) {
	c.t.Helper()
	c.StartRefusedNodes([]string{name}, expectedText)
}

// StartRefusedNodes is StartRefusedNode for nodes that start together.
func (c *Cluster) StartRefusedNodes(names []string, expectedText string) {
	c.t.Helper()
	c.reportEvent("start", names)
	_ = c.launcher.StartNodes(c.t.Context(), names...) // It fails only if a node exits early.
	for _, name := range names {
		c.WaitUntilExited(name, expectedText)
	}
}

// WaitUntilExited waits until the named node has exited by itself, with expectedText in its log.
func (c *Cluster) WaitUntilExited(name, expectedText string) {
	c.t.Helper()
	node := c.GetNode(name)
	c.WaitUntil(name+" exits", func(context.Context) error {
		if node.IsRunning() {
			return fmt.Errorf("pid %d is running", node.PID)
		}
		return nil
	})
	c.stoppedNodes[name] = true
	log, err := os.ReadFile(node.LogFile)
	require.NoError(c.t, err)
	require.Contains(c.t, string(log), expectedText)
}
