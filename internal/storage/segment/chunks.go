package segment

import (
	"errors"

	"golang.org/x/sync/singleflight"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

const maxTreeBuildCount = 4

// treeBuilds bounds the memory of the bodies whose trees are being computed.
type treeBuilds struct {
	singleflight.Group
	slots chan struct{}
}

// Chunks is a range of a body. No checksum covers a range, so its receiver must verify it.
type Chunks struct {
	Data   []byte
	Pooled []byte // contains Data, and goes to buffer.Put
	Tree   body.Tree
}

// ReadChunks returns a non-empty range of a body, with the body's verified tree if needsTree. Its errors are those of Read.
func (s *Store) ReadChunks(id body.StorageID, selected body.Range, needsTree bool) (chunks Chunks, err error) {
	stored, err := s.findCopy(id)
	if err != nil {
		return Chunks{}, err
	} else if selected.End > int(stored.size) {
		return Chunks{}, ErrNotFound
	}
	if needsTree {
		if chunks.Tree, err = s.loadTree(stored); err != nil {
			return Chunks{}, err
		}
	}
	start := stored.getDataOffset() + int64(selected.Start)
	end := start + int64(selected.Len())
	chunks.Data, chunks.Pooled, err = s.readFileExtent(stored, start, end, forGet, diskqueue.Bulk)
	if err != nil {
		// The copy was moved, or a read of all of it decides whether it is damaged.
		if _, chunks.Data, chunks.Pooled, err = s.readBody(id, forVerification, diskqueue.Bulk); err != nil {
			return Chunks{}, err
		}
		chunks.Data = chunks.Data[selected.Start:selected.End]
	}
	return chunks, nil
}

// loadTree computes the tree of a body in a segment, and one that is missing or damaged.
func (s *Store) loadTree(stored entry) (body.Tree, error) {
	if tree := s.readTree(stored, forGet); tree != nil {
		return tree, nil
	}
	computed, err, _ := s.treeBuilds.Do(string(stored.id[:]), func() (any, error) {
		s.treeBuilds.slots <- struct{}{}
		defer func() { <-s.treeBuilds.slots }()
		_, tree, err := s.verifyBody(stored.id)
		return tree, err
	})
	return computed.(body.Tree), err
}

// readTree returns nil unless the copy has an intact tree.
func (s *Store) readTree(stored entry, purpose readPurpose) body.Tree {
	start, end := stored.getTreeExtent()
	if start == end {
		return nil
	}
	extent, pooled, err := s.readFileExtent(stored, start, end, purpose, diskqueue.Bulk)
	defer buffer.Put(pooled)
	if err != nil || body.Tree(extent).Verify(stored.id.GetExpectedHash(), int(stored.size)) != nil {
		return nil
	}
	return append(body.Tree(nil), extent...)
}

// repairTree writes tree unless the copy has it. It shares no block with the data, so a torn write costs no copy.
func (s *Store) repairTree(stored entry, tree body.Tree) {
	start, end := stored.getTreeExtent()
	if start == end || s.readTree(stored, forVerification) != nil {
		return
	}
	err := s.runWrite(func() error {
		name := formatLargeName(stored)
		file, err := s.options.FS.OpenReadWrite(s.getPath(name), writeCategory)
		if err != nil {
			return err
		}
		defer file.Close()
		// OpenReadWrite creates a file that has been removed. Whole blocks are written, because an unreadable one fails
		// a partial write.
		if info, err := file.Stat(); err != nil {
			return err
		} else if info.Size() == 0 {
			return s.removeFile(name)
		}
		blocks := make([]byte, alignUp(end)-start)
		copy(blocks, tree)
		_, err = file.WriteAt(blocks, start)
		return errors.Join(err, file.SyncData())
	})
	if err != nil {
		s.options.Logger.Warn("cannot write subtree hashes", "hash", stored.id.String(), "error", err)
	}
}
