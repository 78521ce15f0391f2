package incarnation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// FileName names the saved incarnations in the data directory.
// The file has a CRC-32 of the rest (4 bytes), the cluster id, the node id (4 bytes) and a wire.Greeting.
const FileName = "incarnations"

// File holds the saved incarnations.
type File interface {
	// ReadContent fails with fs.ErrNotExist before the first ReplaceContent.
	ReadContent() ([]byte, error)
	// ReplaceContent is atomic and durable.
	ReplaceContent(content []byte) error
}

type diskFile string

func (path diskFile) ReadContent() ([]byte, error) { return os.ReadFile(string(path)) }

func (path diskFile) ReplaceContent(content []byte) error {
	directory := filepath.Dir(string(path))
	if err := renameio.WriteFile(string(path), content, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return fileutil.SyncDirectory(directory)
}

func (r *Registry) encodeOwner() []byte {
	return binary.BigEndian.AppendUint32(r.options.Identity.ClusterID[:], r.options.Identity.NodeID)
}

// loadGreeting treats a damaged file as an empty disk. The node learns the vector again while it rejoins.
func (r *Registry) loadGreeting() (*wire.Greeting, error) {
	if r.options.File == nil {
		return &wire.Greeting{}, nil
	}
	path := filepath.Join(r.options.DataDirectory, FileName)
	content, err := r.options.File.ReadContent()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return &wire.Greeting{}, nil
	case err != nil:
		return nil, err
	case len(content) < crc32.Size || binary.BigEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]):
		r.options.Logger.Warn("ignoring a file with a wrong checksum", "path", path)
		return &wire.Greeting{}, nil
	}
	encoded, isOwner := bytes.CutPrefix(content[crc32.Size:], r.encodeOwner())
	if !isOwner {
		identity := r.options.Identity
		return nil, fmt.Errorf("%s belongs to another node; the credentials are for node %d of cluster %s", path, identity.NodeID, identity.ClusterID)
	}
	saved, err := decodeGreeting(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return saved, nil
}

// SaveVector makes the known incarnations of the control nodes durable.
func (r *Registry) SaveVector() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	known := r.vector.Load()
	if r.options.File == nil || known == r.saved.Load() {
		return nil
	}
	return r.writeVector(known)
}

// writeVector requires saveMutex.
func (r *Registry) writeVector(known *vector) error {
	greeting := &wire.Greeting{ControlNodes: known.listIncarnations()}
	if before := r.beforeMove.Load(); before != nil {
		greeting.ControlNodesBeforeMove = before.listIncarnations()
	}
	content := slices.Concat(make([]byte, crc32.Size), r.encodeOwner(), encodeGreeting(greeting))
	binary.BigEndian.PutUint32(content, crc32.ChecksumIEEE(content[crc32.Size:]))
	if err := r.options.File.ReplaceContent(content); err != nil {
		return fmt.Errorf("save the incarnations: %w", err)
	}
	r.saved.Store(known)
	return nil
}
