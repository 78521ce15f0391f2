// Package localcluster runs a whole cluster on one Linux machine, with one process and one loopback address per node.
package localcluster

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/internal/cluster/credentials"
)

const (
	// DefaultDirectory is where `make up` keeps its cluster.
	DefaultDirectory = ".local-cluster"
	// DescriptionFileName is the name of the file that describes the cluster of a directory.
	DescriptionFileName = "cluster.json"
	// DefaultTenant is the name of the tenant that Description.Token belongs to.
	DefaultTenant = "default"

	formatVersion = 1
)

// Description is the content of cluster.json.
type Description struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// Gateways are base URLs, such as http://127.0.0.1:7400.
	Gateways   []string `json:"gateways"`
	AdminToken string   `json:"admin_token"`
	Token      string   `json:"token"`
	Nodes      []Node   `json:"nodes"`
	// Edges are the edge processes, whose CredentialsFile has an edge token.
	Edges []Node `json:"edges,omitempty"`
	// Port is the port of the first gateway. The ports of other nodes are derived from it.
	Port int `json:"port"`
}

// Node describes one process of the cluster.
type Node struct {
	Name    string           `json:"name"`
	Role    credentials.Role `json:"role"`
	Domain  string           `json:"domain"`
	Address string           `json:"address"`
	// APIAddress is where an edge process serves the native API. Its Address is for workerd.
	APIAddress string `json:"api_address,omitempty"`
	// SourceIP is the address that the node dials from. It is the host of Address, except on a gateway.
	SourceIP string `json:"source_ip"`
	// PID is the id of the process that was started last, which may have exited since. It is 0 after Down.
	PID int `json:"pid"`
	// StartTicks is when that process started, in clock ticks since boot. It tells the process from a later one with its id.
	StartTicks      uint64 `json:"start_ticks"`
	CredentialsFile string `json:"credentials_file"`
	DataDirectory   string `json:"data_dir"`
	LogFile         string `json:"log_file"`
	// IsRemoved keeps Up from starting a node that was removed from the cluster or declared lost.
	IsRemoved bool `json:"is_removed,omitempty"`
	// Arguments are appended to the node's command line.
	Arguments []string `json:"arguments,omitempty"`
}

// GetHost returns the IP address that the node listens on.
func (n Node) GetHost() string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}

// LoadDescription reads the cluster.json in directory.
func LoadDescription(directory string) (*Description, error) {
	path := filepath.Join(directory, DescriptionFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("no local cluster in %s: %w", directory, err)
	}
	description := &Description{}
	if err := json.Unmarshal(encoded, description); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if description.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%s has format version %d; this release reads version %d", path, description.FormatVersion, formatVersion)
	}
	return description, nil
}

// FindNode returns the node or the edge process with the given name.
func (d *Description) FindNode(name string) (*Node, error) {
	for node := range d.iterateProcesses {
		if node.Name == name {
			return node, nil
		}
	}
	return nil, fmt.Errorf("the cluster has no node named %q", name)
}

// ListProcesses returns the nodes and the edge processes.
func (d *Description) ListProcesses() []Node { return slices.Concat(d.Nodes, d.Edges) }

func (d *Description) iterateProcesses(yield func(*Node) bool) {
	for _, nodes := range [][]Node{d.Nodes, d.Edges} {
		for index := range nodes {
			if !yield(&nodes[index]) {
				return
			}
		}
	}
}

// SelectRole returns the nodes that have role.
func (d *Description) SelectRole(role credentials.Role) []Node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(node Node) bool { return node.Role != role })
}

func (d *Description) save(directory string) error {
	encoded, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, DescriptionFileName), append(encoded, '\n'), 0o600, renameio.WithTempDir(directory))
}
