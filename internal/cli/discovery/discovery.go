// Package discovery decides which cluster a command talks to, and with which token.
package discovery

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/localcluster"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

// The environment variables that stand in for flags.
const (
	EndpointsVariable        = "CERTKV_ENDPOINTS"
	ClusterDirectoryVariable = "CERTKV_CLUSTER_DIR"
	TokenVariable            = "CERTKV_TOKEN"
	AdminTokenVariable       = "CERTKV_ADMIN_TOKEN"
	AuthorityFileVariable    = "CERTKV_CA_FILE"
)

// Target holds a command's connection flags. A flag overrides the environment, which overrides the cluster of `make up`.
type Target struct {
	IsAdmin          bool
	Endpoints        []string
	ClusterDirectory string
	TokenFile        string
	AuthorityFile    string
	RetryTimeout     time.Duration

	localCluster *localcluster.Cluster
}

// RecordRemoval tells the local cluster, if Resolve selected one, not to start the named nodes again.
func (t *Target) RecordRemoval(names ...string) error {
	if t.localCluster == nil {
		return nil
	}
	return t.localCluster.MarkRemoved(names...)
}

// GetLocalDirectory returns the directory of the local cluster that Resolve selected, or "".
func (t *Target) GetLocalDirectory() string {
	if t.localCluster == nil {
		return ""
	}
	return t.localCluster.Directory
}

// GetTokenVariable returns the name of the environment variable with the token.
func (t *Target) GetTokenVariable() string {
	if t.IsAdmin {
		return AdminTokenVariable
	}
	return TokenVariable
}

// Resolve returns the client's configuration. A local cluster's tokens go only to that cluster's gateways.
func (t *Target) Resolve() (config client.Config, err error) {
	config.Endpoints, config.RetryTimeout = t.getEndpoints(), cmp.Or(t.RetryTimeout, -1)
	if config.Token, err = t.readToken(); err != nil {
		return config, err
	}
	if len(config.Endpoints) == 0 {
		description, err := t.describeLocalCluster()
		if err != nil {
			return config, err
		}
		config.Endpoints = description.Gateways
		if t.IsAdmin {
			config.Token = cmp.Or(config.Token, description.AdminToken)
		}
		config.Token = cmp.Or(config.Token, description.Token)
	}
	if config.Token == "" {
		return config, fmt.Errorf("no token: set %s or pass --token-file", t.GetTokenVariable())
	}
	config.TLSConfig, err = loadAuthority(cmp.Or(t.AuthorityFile, os.Getenv(AuthorityFileVariable)))
	return config, err
}

// ResolveForEdge is Resolve for a process that needs no token. It takes none from the environment or a local cluster.
func (t *Target) ResolveForEdge() (config client.Config, err error) {
	config.Endpoints = t.getEndpoints()
	if len(config.Endpoints) == 0 {
		return config, fmt.Errorf("no gateway: pass --endpoints or set %s", EndpointsVariable)
	}
	if t.TokenFile != "" {
		if config.Token, err = t.readToken(); err != nil {
			return config, err
		}
	}
	config.TLSConfig, err = loadAuthority(cmp.Or(t.AuthorityFile, os.Getenv(AuthorityFileVariable)))
	return config, err
}

func (t *Target) getEndpoints() []string {
	if len(t.Endpoints) > 0 || t.ClusterDirectory != "" {
		return t.Endpoints
	}
	return strings.Fields(strings.ReplaceAll(os.Getenv(EndpointsVariable), ",", " "))
}

func (t *Target) readToken() (string, error) {
	if t.TokenFile == "" {
		return strings.TrimSpace(os.Getenv(t.GetTokenVariable())), nil
	}
	content, err := os.ReadFile(t.TokenFile)
	if err != nil {
		return "", fmt.Errorf("--token-file: %w", err)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if token == "" {
		return "", fmt.Errorf("--token-file %s is empty", t.TokenFile)
	}
	return token, nil
}

func (t *Target) describeLocalCluster() (*localcluster.Description, error) {
	directory := cmp.Or(t.ClusterDirectory, os.Getenv(ClusterDirectoryVariable), findDefaultDirectory())
	if directory == "" {
		return nil, errors.New("no cluster: start one with `certkv cluster up`, or pass --cluster-dir or --endpoints")
	}
	description, err := localcluster.LoadDescription(directory)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(description.SelectRole(credentials.RoleGateway), func(node localcluster.Node) bool { return node.PID != 0 }) {
		return nil, fmt.Errorf("the cluster in %s is down; start it with `certkv cluster up --dir %[1]s`", directory)
	}
	t.localCluster = &localcluster.Cluster{Directory: directory}
	return description, nil
}

// findDefaultDirectory looks in the working directory, and in the checkout whose bin directory has this executable.
func findDefaultDirectory() string {
	candidates := []string{localcluster.DefaultDirectory}
	if executable, err := os.Executable(); err == nil && filepath.Base(filepath.Dir(executable)) == "bin" {
		candidates = append(candidates, filepath.Join(executable, "..", "..", localcluster.DefaultDirectory))
	}
	for _, directory := range candidates {
		if (&localcluster.Cluster{Directory: directory}).Exists() {
			return directory
		}
	}
	return ""
}

func loadAuthority(path string) (*tls.Config, error) {
	if path == "" {
		return nil, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--ca-file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("--ca-file %s has no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, nil
}
