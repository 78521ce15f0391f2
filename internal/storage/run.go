// Package storage is the storage node: it holds immutable bodies, issues receipts for them, and keeps
// its copies in step with the index groups' references.
package storage

import (
	"context"
	"errors"

	"github.com/corvane/certkv/internal/node"
)

// Options configures a storage node.
type Options struct {
	DataDirectory string
	// CapacityBytes bounds the node's files. Zero means the size of the filesystem.
	CapacityBytes int64
}

// Run serves until ctx ends, and then finishes the requests in progress.
func Run(context.Context, node.Config, Options) error {
	return errors.New("the storage node is not implemented yet")
}
