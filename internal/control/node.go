// Package control runs a control node: the Raft replicas that the cluster map assigns to it, the
// distribution of the map and the tenant directory, and, while it leads the root group, the scheduler.
package control

import (
	"context"
	"errors"

	"github.com/corvane/certkv/internal/credentials"
	"github.com/corvane/certkv/internal/node"
)

// Options configures a control node.
type Options struct {
	DataDirectory string
	// CacheBytes bounds the caches of all replicas together. 0 selects the default.
	CacheBytes int64
}

// InitializeDirectory writes the first replicas of a new cluster. It refuses a directory that is not empty.
func InitializeDirectory(string, *credentials.Node, *Genesis) error { return errors.ErrUnsupported }

// Run serves until ctx ends.
func Run(context.Context, node.Config, Options) error { return errors.ErrUnsupported }
