package localcluster

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/fileutil"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// RoleEdge is the role of an edge process. That is a client of the cluster, and so not among Description.Nodes.
	RoleEdge credentials.Role = "edge"

	// Each edge process has two ports from this offset on.
	edgePortOffset = 110
	edgeTokenName  = "edge-token"
)

// startEdges adds edge processes until the cluster has count, and starts those that are stopped. The cluster must serve.
func (c *Cluster) startEdges(ctx context.Context, count int) (*Description, error) {
	var started []Node
	description, err := c.update(func(description *Description) error {
		directory, err := c.resolveDirectory()
		if err != nil {
			return err
		}
		for len(description.Edges) < count {
			description.appendEdge(directory)
		}
		stopped := listStoppedNodes(ctx, description.Edges)
		if len(stopped) > 0 && !fileutil.Exists(stopped[0].CredentialsFile) {
			if err := c.createEdgeToken(ctx, description, stopped[0].CredentialsFile); err != nil {
				return fmt.Errorf("create an edge token: %w", err)
			}
		}
		started, err = c.launchNodes(description, stopped)
		return err
	})
	if err != nil {
		return nil, err
	}
	return description, waitUntilListening(ctx, started)
}

func (d *Description) appendEdge(directory string) {
	index := len(d.Edges)
	port := d.Port + edgePortOffset + 2*index
	edge := Node{
		Name: fmt.Sprintf("%s-%d", RoleEdge, index), Role: RoleEdge, SourceIP: computeNodeIP(d.Port, RoleEdge, index).String(),
		Address: "127.0.0.1:" + strconv.Itoa(port), APIAddress: "127.0.0.1:" + strconv.Itoa(port+1),
	}
	edge.setPaths(directory)
	d.Edges = append(d.Edges, edge)
}

// createEdgeToken waits for the feature level, which follows the first start after an upgrade.
func (c *Cluster) createEdgeToken(ctx context.Context, description *Description, path string) error {
	ctx, cancel := context.WithTimeout(ctx, c.getReadyTimeout())
	defer cancel()
	adminClient, err := admin.New(client.Config{Endpoints: description.Gateways, Token: description.AdminToken})
	if err != nil {
		return err
	}
	defer adminClient.Close()
	for {
		token, err := adminClient.CreateEdgeToken(ctx)
		if err == nil {
			return renameio.WriteFile(path, []byte(token.Token+"\n"), 0o600)
		}
		if !errors.Is(err, client.ErrConflict) || !pace.Sleep(ctx, time.Second) {
			return err
		}
	}
}
