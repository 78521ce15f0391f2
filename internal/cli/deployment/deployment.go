// Package deployment manages the directory from which an operator initializes a cluster and issues node credentials.
package deployment

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/control"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// Concurrent writes share the filesystem's journal commits.
const fileWriterCount = 32

// Directory is the path of a directory with the certificate authority, the genesis, the first admin token and the
// issued credentials. Its methods are safe for concurrent use by several processes.
type Directory string

// NodeSpec describes a node to issue credentials for.
type NodeSpec struct {
	Name   string
	Role   credentials.Role
	Domain string
	// Address is the advertised host:port of an initial control node.
	Address string
}

// GetGenesisPath returns the path of the file that initializes the first control nodes.
func (d Directory) GetGenesisPath() string { return filepath.Join(string(d), "genesis.json") }

// GetAdminTokenPath returns the path of the file with the first admin token.
func (d Directory) GetAdminTokenPath() string { return filepath.Join(string(d), "admin-token") }

// GetAuthorityPath returns the path of the certificate authority.
func (d Directory) GetAuthorityPath() string { return filepath.Join(string(d), "authority.json") }

// GetCredentialsDirectory returns the directory of the issued credentials.
func (d Directory) GetCredentialsDirectory() string { return filepath.Join(string(d), "credentials") }

// GetCredentialsPath returns the path of a node's credentials.
func (d Directory) GetCredentialsPath(name string) string {
	return filepath.Join(d.GetCredentialsDirectory(), name+".json")
}

func (d Directory) lock() (unlock func(), err error) {
	return fileutil.Lock(filepath.Join(string(d), "authority.lock"))
}

// Initialize creates a new cluster's files and returns its admin token. It fills in the control nodes and the token
// hash of options. It refuses a directory that has an authority, and writes nothing if its arguments are invalid.
func (d Directory) Initialize(controlNodes []NodeSpec, options control.GenesisOptions) (genesis *control.Genesis, adminToken string, err error) {
	addresses, err := collectAddresses(controlNodes)
	if err != nil {
		return nil, "", err
	}
	authority, err := credentials.NewAuthority(addresses)
	if err != nil {
		return nil, "", err
	}
	issued, err := issueAll(authority, controlNodes)
	if err != nil {
		return nil, "", err
	}
	adminToken = "ckva_" + rand.Text()
	options.AdminTokenHash, options.ControlNodes = clustermap.HashToken([]byte(adminToken)), nil
	for index, node := range issued {
		options.ControlNodes = append(options.ControlNodes, control.GenesisNode{Identity: node.Identity, Address: addresses[index]})
	}
	if genesis, err = control.NewGenesis(options); err != nil {
		return nil, "", err
	}
	return genesis, adminToken, d.saveNewCluster(authority, issued, genesis, adminToken)
}

func (d Directory) saveNewCluster(authority *credentials.Authority, issued []*credentials.Node, genesis *control.Genesis, adminToken string) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	unlock, err := d.lock()
	if err != nil {
		return err
	}
	defer unlock()
	for _, path := range []string{d.GetAuthorityPath(), d.GetGenesisPath(), d.GetAdminTokenPath()} {
		if fileutil.Exists(path) {
			return fmt.Errorf("%s exists, so %s was initialized before; choose another directory for a new cluster", path, d)
		}
	}
	if err := renameio.WriteFile(d.GetAdminTokenPath(), []byte(adminToken+"\n"), 0o600); err != nil {
		return err
	}
	if err := genesis.Save(d.GetGenesisPath()); err != nil {
		return err
	}
	return d.saveIssued(authority, issued)
}

func collectAddresses(nodes []NodeSpec) ([]string, error) {
	var addresses []string
	for _, node := range nodes {
		if err := ValidateAddress(node.Address); err != nil {
			return nil, fmt.Errorf("control node %s: %w", node.Name, err)
		}
		if slices.Contains(addresses, node.Address) {
			return nil, fmt.Errorf("control node %s has address %s, as another does", node.Name, node.Address)
		}
		addresses = append(addresses, node.Address)
	}
	return addresses, nil
}

// ValidateAddress checks that address is a host and port that can be dialed.
func ValidateAddress(address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("address is %q; expected the host:port at which other nodes reach the node", address)
	}
	return nil
}

// Issue writes credentials for new nodes. If one of them is invalid, it issues none.
func (d Directory) Issue(nodes []NodeSpec) error {
	return d.updateAuthority(func(authority *credentials.Authority) ([]*credentials.Node, error) {
		return issueAll(authority, nodes)
	})
}

// Renew replaces the keys and certificates of the named nodes, or of all if names is empty, and returns their count.
func (d Directory) Renew(names []string) (renewedCount int, err error) {
	return d.renewNodes(names, func(authority *credentials.Authority) error {
		authority.RetireReceiptKeys(names)
		return nil
	})
}

// RotateReceiptKey renews all nodes with a new master key of receipts, and returns their count.
func (d Directory) RotateReceiptKey() (renewedCount int, err error) {
	return d.renewNodes(nil, func(authority *credentials.Authority) error {
		authority.RotateReceiptKey()
		return nil
	})
}

// RotateAuthority performs one step of the authority's replacement, renews all nodes, and returns their count.
func (d Directory) RotateAuthority(step credentials.RotationStep) (renewedCount int, err error) {
	return d.renewNodes(nil, func(authority *credentials.Authority) error { return authority.Rotate(step) })
}

func (d Directory) renewNodes(names []string, prepare func(*credentials.Authority) error) (renewedCount int, err error) {
	err = d.updateAuthority(func(authority *credentials.Authority) (renewed []*credentials.Node, err error) {
		if err := prepare(authority); err != nil {
			return nil, err
		}
		if len(names) == 0 {
			for _, identity := range authority.Nodes {
				names = append(names, identity.Name)
			}
		}
		for _, name := range names {
			node, err := authority.Renew(name)
			if err != nil {
				return nil, err
			}
			renewed = append(renewed, node)
		}
		return renewed, nil
	})
	return len(names), err
}

func issueAll(authority *credentials.Authority, nodes []NodeSpec) (issued []*credentials.Node, err error) {
	for _, spec := range nodes {
		node, err := authority.Issue(spec.Name, spec.Role, spec.Domain)
		if err != nil {
			return nil, err
		}
		issued = append(issued, node)
	}
	return issued, nil
}

func (d Directory) updateAuthority(issue func(*credentials.Authority) ([]*credentials.Node, error)) error {
	if !fileutil.Exists(d.GetAuthorityPath()) {
		return fmt.Errorf("%s does not exist; expected the directory that `certkv init` created", d.GetAuthorityPath())
	}
	unlock, err := d.lock()
	if err != nil {
		return err
	}
	defer unlock()
	authority, err := credentials.LoadAuthority(d.GetAuthorityPath())
	if err != nil {
		return err
	}
	issued, err := issue(authority)
	if err != nil {
		return err
	}
	return d.saveIssued(authority, issued)
}

// saveIssued makes the authority durable first, so that a crash cannot lead to two nodes with one id.
func (d Directory) saveIssued(authority *credentials.Authority, issued []*credentials.Node) error {
	if err := os.MkdirAll(d.GetCredentialsDirectory(), 0o700); err != nil {
		return err
	}
	if err := authority.Save(d.GetAuthorityPath()); err != nil {
		return err
	}
	if err := fileutil.SyncDirectory(string(d)); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(fileWriterCount)
	for _, node := range issued {
		writers.Go(func() error { return node.Save(d.GetCredentialsPath(node.Identity.Name)) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return fileutil.SyncDirectory(d.GetCredentialsDirectory())
}

// InitializeControlNode prepares the data directory of one of the genesis's control nodes.
func InitializeControlNode(dataDirectory, credentialsPath, genesisPath string) error {
	node, err := credentials.LoadNode(credentialsPath)
	if err != nil {
		return err
	}
	genesis, err := control.LoadGenesis(genesisPath)
	if err != nil {
		return err
	}
	return control.InitializeDirectory(dataDirectory, node, genesis)
}
