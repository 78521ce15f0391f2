package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

// StartNodes starts stopped nodes from whatever their data directories hold. It returns when they listen or, since
// that may need a quorum that is absent, after a few seconds. It fails if one of them exits in that time.
func (c *Cluster) StartNodes(ctx context.Context, names ...string) error {
	var started []Node
	_, err := c.update(func(description *Description) (err error) {
		var stopped []*Node
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			node, err := description.FindNode(name)
			if err != nil {
				return err
			}
			if len(waitForExit(ctx, []Node{*node}, exitTimeout)) > 0 {
				return fmt.Errorf("%s is already running with pid %d", name, node.PID)
			}
			stopped = append(stopped, node)
		}
		started, err = c.launchNodes(description, stopped)
		return err
	})
	if err != nil {
		return err
	}
	return waitUntilListening(ctx, started)
}

// AddNode issues credentials for a new, empty node and starts it. An empty domain selects the one with the fewest
// nodes of role. The node gets the Arguments of the first node of its role.
func (c *Cluster) AddNode(ctx context.Context, role credentials.Role, domain string) (Node, error) {
	if !slices.Contains(rolesInStartOrder[:], role) {
		return Node{}, fmt.Errorf("role is %q; expected control, storage or gateway", role)
	}
	var started []Node
	_, err := c.update(func(description *Description) error {
		directory, err := c.resolveDirectory()
		if err != nil {
			return err
		}
		peers, grown := description.SelectRole(role), *description
		node := grown.appendNode(directory, role, len(peers), cmp.Or(domain, description.findSmallestDomain(role)))
		if err := node.checkAddressIsFree(); err != nil {
			return err
		}
		if err := deployment.Directory(directory).Issue(convertToNodeSpecs([]Node{*node})); err != nil {
			return err
		}
		node.Arguments, *description = peers[0].Arguments, grown
		started, err = c.launchNodes(description, []*Node{node})
		return err
	})
	if err != nil {
		return Node{}, err
	}
	return started[0], waitUntilListening(ctx, started)
}

// SetArguments replaces the named node's Arguments, for its next start.
func (c *Cluster) SetArguments(name string, arguments ...string) error {
	_, err := c.update(func(description *Description) error {
		node, err := description.FindNode(name)
		if err == nil {
			node.Arguments = arguments
		}
		return err
	})
	return err
}

// MarkRemoved records that the named nodes have left the cluster, so that Up no longer starts them.
func (c *Cluster) MarkRemoved(names ...string) error {
	_, err := c.update(func(description *Description) error {
		for index := range description.Nodes {
			if node := &description.Nodes[index]; slices.Contains(names, node.Name) {
				node.IsRemoved = true
				description.Gateways = slices.DeleteFunc(description.Gateways, func(gateway string) bool { return gateway == "http://"+node.Address })
			}
		}
		return nil
	})
	return err
}

// SignalNodes sends signal to those of the named nodes that are running.
func (c *Cluster) SignalNodes(signal syscall.Signal, names ...string) error {
	nodes, err := c.findNodes(names)
	if err != nil {
		return err
	}
	return sendSignals(nodes, signal)
}

// KillNodes sends SIGKILL to the named nodes and waits until they have exited.
func (c *Cluster) KillNodes(ctx context.Context, names ...string) error {
	nodes, err := c.findNodes(names)
	if err != nil {
		return err
	}
	return killNodes(ctx, nodes)
}

// StopNodes shuts the named nodes down gracefully, paused ones too, and waits until they have exited.
func (c *Cluster) StopNodes(ctx context.Context, names ...string) error {
	nodes, err := c.findNodes(names)
	if err != nil {
		return err
	}
	return stopNodes(ctx, nodes)
}

func (c *Cluster) findNodes(names []string) (nodes []Node, err error) {
	description, err := c.Describe()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		node, err := description.FindNode(name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, *node)
	}
	return nodes, nil
}
