package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/fileutil"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// DefaultReadyTimeout is how long Up waits for the cluster to serve.
	DefaultReadyTimeout = 2 * time.Minute
	// exitTimeout lets a node that was just killed finish exiting before it is started again.
	exitTimeout  = 5 * time.Second
	lockFileName = "cluster.lock"
)

// Cluster controls the cluster in one directory. All state is in cluster.json, under a file lock,
// so several goroutines and processes may control one cluster.
type Cluster struct {
	Directory string
	// Executable is the certkv binary that nodes run. Empty means this process's.
	Executable string
	// ReadyTimeout replaces DefaultReadyTimeout.
	ReadyTimeout time.Duration
	// OnWait, if set, is told repeatedly what Up is waiting for.
	OnWait func(condition string)
}

// Exists reports whether the directory holds a cluster.
func (c *Cluster) Exists() bool {
	return fileutil.Exists(filepath.Join(c.Directory, DescriptionFileName))
}

// Describe returns the current description, with the paths of the directory's present location.
func (c *Cluster) Describe() (*Description, error) {
	description, err := LoadDescription(c.Directory)
	if err != nil {
		return nil, err
	}
	directory, err := c.resolveDirectory()
	if err != nil {
		return nil, err
	}
	for node := range description.iterateProcesses {
		node.setPaths(directory)
	}
	return description, nil
}

func (c *Cluster) resolveDirectory() (string, error) {
	directory, err := filepath.Abs(c.Directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

// update runs change under the lock. It saves the description even if change fails, which may have started processes.
func (c *Cluster) update(change func(*Description) error) (*Description, error) {
	if !c.Exists() {
		return nil, fmt.Errorf("no local cluster in %s: it has no %s", c.Directory, DescriptionFileName)
	}
	unlock, err := fileutil.Lock(filepath.Join(c.Directory, lockFileName))
	if err != nil {
		return nil, err
	}
	defer unlock()
	description, err := c.Describe()
	if err != nil {
		return nil, err
	}
	err = change(description)
	return description, errors.Join(err, description.save(c.Directory))
}

// Up starts every stopped node that was not removed, and returns when the cluster serves. If the directory holds no cluster,
// it first creates one from options, of which it otherwise uses only EdgeCount. On failure it stops the nodes that it started.
func (c *Cluster) Up(ctx context.Context, options Options) (*Description, error) {
	if !c.Exists() {
		if err := c.create(options); err != nil {
			return nil, err
		}
	}
	var started []Node
	description, err := c.update(func(description *Description) (err error) {
		started, err = c.launchNodes(description, listStoppedNodes(ctx, description.Nodes))
		return err
	})
	if err == nil {
		err = c.waitUntilReady(ctx, description)
	}
	if err == nil && options.EdgeCount+len(description.Edges) > 0 {
		description, err = c.startEdges(ctx, options.EdgeCount)
	}
	if err != nil {
		return nil, errors.Join(err, killNodes(ctx, started))
	}
	return description, nil
}

func (c *Cluster) create(options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	for _, node := range planCluster("", options).Nodes {
		if err := node.checkAddressIsFree(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return err
	}
	directory, err := c.resolveDirectory()
	if err != nil {
		return err
	}
	description, files := planCluster(directory, options), deployment.Directory(directory)
	controlNodes := description.SelectRole(credentials.RoleControl)
	genesis, adminToken, err := files.Initialize(convertToNodeSpecs(controlNodes), options.buildGenesisOptions())
	if err != nil {
		return err
	}
	description.ClusterID, description.AdminToken = genesis.ClusterID, adminToken
	if err := files.Issue(convertToNodeSpecs(description.Nodes[len(controlNodes):])); err != nil {
		return err
	}
	for _, node := range controlNodes {
		if err := deployment.InitializeControlNode(node.DataDirectory, node.CredentialsFile, files.GetGenesisPath()); err != nil {
			return err
		}
	}
	return description.save(directory)
}

// launchNodes returns the nodes that it started, also on failure.
func (c *Cluster) launchNodes(description *Description, nodes []*Node) (started []Node, err error) {
	executable := c.Executable
	if executable == "" {
		if executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	for _, node := range nodes {
		if err := node.checkAddressIsFree(); err != nil {
			return nil, err
		}
	}
	nodeCounts := map[credentials.Role]int{}
	for _, node := range description.ListProcesses() {
		nodeCounts[node.Role]++
	}
	for _, node := range nodes {
		if err := node.launch(executable, description.buildCommandLine(node), chooseMaxProcs(node.Role, nodeCounts[node.Role])); err != nil {
			return started, err
		}
		started = append(started, *node)
	}
	return started, nil
}

// Down stops all nodes, paused ones too, and keeps their data. If ctx ends, it kills the remaining ones.
func (c *Cluster) Down(ctx context.Context) error {
	_, err := c.update(func(description *Description) error {
		if err := stopNodes(ctx, description.ListProcesses()); err != nil {
			return err
		}
		for node := range description.iterateProcesses {
			node.PID, node.StartTicks = 0, 0
		}
		return nil
	})
	return err
}

// WaitForDown returns true when another process has called Down, and false when ctx ends.
func (c *Cluster) WaitForDown(ctx context.Context) bool {
	for pace.Sleep(ctx, time.Second) {
		description, err := LoadDescription(c.Directory)
		if err == nil && !slices.ContainsFunc(description.Nodes, func(node Node) bool { return node.PID != 0 }) {
			return true
		}
	}
	return false
}

func (c *Cluster) getReadyTimeout() time.Duration { return cmp.Or(c.ReadyTimeout, DefaultReadyTimeout) }
