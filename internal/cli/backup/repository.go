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

	"filippo.io/age"
	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

const (
	formatVersion = 2
	// encryptedFormatVersion differs only in that every object is encrypted, except formatName and keyNames.
	encryptedFormatVersion = 3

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
	// Recipients are the age public keys to which a new repository is encrypted, and Identities open such a repository.
	Recipients []string
	Identities []age.Identity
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
	return openWithKey(ctx, store, options, nil)
}

// openWithKey reads the key of an encrypted repository unless the caller has just created it.
func openWithKey(ctx context.Context, store objectstore.Store, options Options, key *age.X25519Identity) (*Repository, error) {
	r := &Repository{store, options}
	format, err := readDocument[formatDocument](ctx, r, formatName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("the location has no backup repository: %w", err)
	case errors.Is(err, errUndecodable):
		return nil, fmt.Errorf("%w; if it is damaged, replace it by the same object of a new repository that is encrypted if this one is", err)
	case err != nil:
		return nil, err
	case format.FormatVersion == formatVersion && len(options.Recipients)+len(options.Identities) > 0:
		return nil, errors.New("the repository is not encrypted, and cannot become so; omit --recipient and --identity, or start a new repository")
	case format.FormatVersion == formatVersion:
		return r, nil
	case format.FormatVersion != encryptedFormatVersion:
		return nil, fmt.Errorf("repository has format_version %d; this program supports %d and %d", format.FormatVersion, formatVersion, encryptedFormatVersion)
	case key == nil:
		if key, err = readKey(ctx, store, options); err != nil {
			return nil, err
		}
	}
	r.store, err = objectstore.Encrypt(store, key, formatName)
	return r, err
}

// OpenOrInitialize is Open, but makes a repository if store has none.
func OpenOrInitialize(ctx context.Context, store objectstore.Store, options Options) (*Repository, error) {
	var key *age.X25519Identity
	format := formatDocument{formatVersion}
	if len(options.Recipients)+len(options.Identities) > 0 {
		format.FormatVersion = encryptedFormatVersion
	}
	_, err := store.Read(ctx, formatName)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = prepareLocation(ctx, store, options)
	}
	if err != nil {
		return nil, err
	}
	content, err := encodeDocument(format)
	for attempt := 0; err == nil && attempt < 2; attempt++ {
		err = store.Create(ctx, formatName, content)
	}
	if err == nil {
		return nil, errors.New("the server replaced an object despite If-None-Match: *; a repository needs conditional writes")
	}
	if !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return openWithKey(ctx, store, options, key)
}

// prepareLocation returns the result of createKey for a repository that is to be encrypted.
func prepareLocation(ctx context.Context, store objectstore.Store, options Options) (*age.X25519Identity, error) {
	switch err := checkOwnership(ctx, store); {
	case err != nil:
		return nil, err
	case len(options.Recipients) > 0:
		return createKey(ctx, store, options.Recipients)
	case len(options.Identities) > 0:
		return nil, errors.New("the location has no repository, and --identity does not encrypt a new one; pass --recipient")
	}
	return nil, nil
}

// checkOwnership refuses a location with another program's files, which a prune would delete.
func checkOwnership(ctx context.Context, store objectstore.Store) error {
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
