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

	"github.com/corvane/certkv/internal/fileutil"
	"github.com/corvane/certkv/internal/wire"
)

// FileName names the saved incarnations in the data directory.
// The file has a CRC-32 of the rest (4 bytes), the cluster id, the node id (4 bytes) and a wire.Greeting.
const FileName = "incarnations"

func (r *Registry) encodeOwner() []byte {
	return binary.BigEndian.AppendUint32(r.options.Identity.ClusterID[:], r.options.Identity.NodeID)
}

// loadVector treats a damaged file as an empty disk. The node learns the vector again while it rejoins.
func (r *Registry) loadVector() (vector, error) {
	if r.options.DataDirectory == "" {
		return vector{}, nil
	}
	path := filepath.Join(r.options.DataDirectory, FileName)
	content, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return vector{}, nil
	case err != nil:
		return nil, err
	case len(content) < crc32.Size || binary.BigEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]):
		r.options.Logger.Warn("ignoring a file with a wrong checksum", "path", path)
		return vector{}, nil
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
	return newVector(saved.ControlNodes), nil
}

// SaveVector makes the known incarnations of the control nodes durable.
func (r *Registry) SaveVector() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	known := r.vector.Load()
	if r.options.DataDirectory == "" || known == r.saved.Load() {
		return nil
	}
	directory := r.options.DataDirectory
	content := slices.Concat(make([]byte, crc32.Size), r.encodeOwner(), encodeGreeting(&wire.Greeting{ControlNodes: known.listIncarnations()}))
	binary.BigEndian.PutUint32(content, crc32.ChecksumIEEE(content[crc32.Size:]))
	err := renameio.WriteFile(filepath.Join(directory, FileName), content, 0o600, renameio.WithTempDir(directory))
	if err == nil {
		err = fileutil.SyncDirectory(directory)
	}
	if err != nil {
		return fmt.Errorf("save the incarnations: %w", err)
	}
	r.saved.Store(known)
	return nil
}
