// Package backup copies a cluster's tenants, keys and values to a repository and back, through the public API.
//
// No object of a repository is ever replaced, and no name of a backup or a pack is reused. So a process may pause for
// any time, and there is no lock: a backup creates its record and then reads the retirements, while a prune creates
// its retirement and then reads the records. At least one of them sees the other.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

const (
	formatVersion = 2

	formatName           = "certkv-repository"
	backupsDirectory     = "backups"
	dataDirectory        = "data"
	packsDirectory       = "packs"
	retirementsDirectory = "retirements"

	// storeConcurrency is the number of concurrent requests to the repository.
	storeConcurrency = 8
)

var errUndecodable = errors.New("damaged, or from a later release")

// Options apply to every operation on a repository.
type Options struct {
	// ScratchDirectory receives the temporary index of bodies. Empty selects the system's.
	ScratchDirectory string
	// CheckpointDirectory replaces the user's cache directory as the location of a restore's checkpoint.
	CheckpointDirectory string
	// BytesPerSecond limits the values that are copied or verified, and RequestsPerSecond the requests to the
	// cluster. 0 means no limit.
	BytesPerSecond, RequestsPerSecond int64
	// Messages receives progress and warnings.
	Messages io.Writer
}

// Repository holds the backups of any number of clusters.
type Repository struct {
	store   objectstore.Store
	options Options
}

type formatDocument struct {
	FormatVersion int `json:"format_version"`
}

// Open returns the repository in store.
func Open(ctx context.Context, store objectstore.Store, options Options) (*Repository, error) {
	r := &Repository{store, options}
	format, err := readDocument[formatDocument](ctx, r, formatName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("the location has no backup repository: %w", err)
	case errors.Is(err, errUndecodable):
		return nil, fmt.Errorf("%w; if it is damaged, replace it by the same object of a new repository", err)
	case err != nil:
		return nil, err
	case format.FormatVersion != formatVersion:
		return nil, fmt.Errorf("repository has format_version %d; this program supports %d", format.FormatVersion, formatVersion)
	}
	return r, nil
}

// OpenOrInitialize is Open, but makes a repository if store has none.
func OpenOrInitialize(ctx context.Context, store objectstore.Store, options Options) (*Repository, error) {
	if err := checkOwnership(ctx, store); err != nil {
		return nil, err
	}
	content, err := encodeDocument(formatDocument{formatVersion})
	for attempt := 0; err == nil && attempt < 2; attempt++ {
		err = store.Create(ctx, formatName, content)
	}
	if err == nil {
		return nil, errors.New("the server replaced an object despite If-None-Match: *; a repository needs conditional writes")
	}
	if !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return Open(ctx, store, options)
}

// checkOwnership refuses a location with another program's files, which a prune would delete.
func checkOwnership(ctx context.Context, store objectstore.Store) error {
	if _, err := store.Read(ctx, formatName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, directory := range []string{backupsDirectory, dataDirectory, packsDirectory, retirementsDirectory, objectstore.TemporaryDirectory} {
		objects, err := store.List(ctx, directory)
		if err != nil {
			return err
		}
		if directory == objectstore.TemporaryDirectory { // A killed initialization leaves one of these.
			objects = slices.DeleteFunc(objects, func(object objectstore.Object) bool { return objectNamePattern.MatchString(object.Name) })
		}
		if len(objects) > 0 {
			return fmt.Errorf("the location has %s but no %s; expected a repository or an empty location", objects[0].Name, formatName)
		}
	}
	return nil
}

var (
	getCompressor = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	})
	getDecompressor = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<30))
	})
)

// encodeDocument returns JSON in a Zstandard frame, which has a checksum.
func encodeDocument(document any) ([]byte, error) {
	compressor, err := getCompressor()
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(document)
	return compressor.EncodeAll(text, nil), err
}

// createIfAbsent keeps an existing object, which a repeated request or an equivalent process has made.
func (r *Repository) createIfAbsent(ctx context.Context, name string, pieces ...[]byte) error {
	if err := r.store.Create(ctx, name, pieces...); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

var objectNamePattern = regexp.MustCompile(`^(backups/\d+-[a-z2-7]{10}|data/\d+-[a-z2-7]{10}/(catalog|second-catalog|manifest-\d+)|` +
	`packs/[a-z2-7]{2}/[a-z2-7]{24,}-\d+|retirements/[a-z2-7]{26,}|temporary/[A-Z2-7]{26,})$`)

// listDocuments omits what a prune must not delete: other programs' files, and another repository inside directory.
func (r *Repository) listDocuments(ctx context.Context, directory string) ([]objectstore.Object, error) {
	objects, err := r.store.List(ctx, directory)
	return slices.DeleteFunc(objects, func(object objectstore.Object) bool { return !objectNamePattern.MatchString(object.Name) }), err
}

func (r *Repository) createDocument(ctx context.Context, name string, document any) error {
	content, err := encodeDocument(document)
	if err != nil {
		return err
	}
	return r.createIfAbsent(ctx, name, content)
}

func readDocument[Document any](ctx context.Context, r *Repository, name string) (document Document, err error) {
	var content []byte
	err = r.classifyRead(ctx, name, func() (err error) {
		content, err = r.store.Read(ctx, name)
		return err
	})
	if err != nil {
		return document, err
	}
	return decodeDocument[Document](name, content)
}

func decodeDocument[Document any](name string, content []byte) (document Document, err error) {
	decompressor, err := getDecompressor()
	if err != nil {
		return document, err
	}
	if content, err = decompressor.DecodeAll(content, nil); err == nil {
		err = json.Unmarshal(content, &document, json.RejectUnknownMembers(true))
	}
	if err != nil {
		return document, fmt.Errorf("object %s is %w: %w", name, errUndecodable, err)
	}
	return document, nil
}
