// Package objectstore keeps immutable objects in a directory or in an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/corvane/certkv/internal/platform/fileutil"
)

// Object is an entry of a listing.
type Object struct {
	Name string
	Size int64
}

// Store is safe for concurrent use, also by several processes. Reads and listings reflect every finished change.
type Store interface {
	// Create stores the concatenated pieces atomically and durably, or fails with fs.ErrExist.
	Create(ctx context.Context, name string, pieces ...[]byte) error
	// Read returns a whole object, or fs.ErrNotExist.
	Read(ctx context.Context, name string) ([]byte, error)
	// ReadRange fills destination, which is not empty, from offset.
	ReadRange(ctx context.Context, name string, offset int64, destination []byte) error
	// List returns the objects at any depth below directory, in the order of their names.
	List(ctx context.Context, directory string) ([]Object, error)
	// Delete succeeds if the object is absent.
	Delete(ctx context.Context, name string) error
}

// TemporaryDirectory holds what an interrupted Create left. Deleting an object in it at most fails a Create.
const TemporaryDirectory = "temporary"

// Open takes an existing directory, or a URL of the form https://HOST/BUCKET/PREFIX.
func Open(location string) (Store, error) {
	if location == "" {
		return nil, errors.New("repository is empty; expected a directory or https://HOST/BUCKET/PREFIX")
	}
	if strings.Contains(location, "://") {
		return openBucket(location, defaultStallTimeout)
	}
	root, err := os.OpenRoot(location)
	if err != nil {
		return nil, fmt.Errorf("the location has no backup repository: %w", err)
	}
	return directoryStore{root}, nil
}

// OpenOrCreate is Open, but creates a missing directory.
func OpenOrCreate(location string) (Store, error) {
	store, err := Open(location)
	if !errors.Is(err, os.ErrNotExist) {
		return store, err
	}
	if err := fileutil.MakeDirectory(location); err != nil {
		return nil, err
	}
	return Open(location)
}
