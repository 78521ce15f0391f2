package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	// A new chunk has room for keys that later backups insert.
	newChunkHeadCount = 1 << 13
	maxChunkHeadCount = 2 * newChunkHeadCount
	// A delta repeats all changes since its base. With 1% of the keys changed between backups, this limit writes least.
	maxDeltaPercent = 15
)

// chunkWriter stores the heads of one part. It ends its chunks where an earlier backup did, to reuse their bases.
type chunkWriter struct {
	index    *bodyIndex
	uploader *uploader
	// earlierChunks starts with the chunk whose range has the last added head.
	earlierChunks []chunk
	heads         []head
	chunks        []chunk
}

// findEarlierChunks returns the chunks of the newest readable backup that has divided the same cluster in the same way.
func (r *Repository) findEarlierChunks(ctx context.Context, backup *Backup, part int) ([]chunk, error) {
	ids, err := r.listIDs(ctx)
	for _, id := range slices.Backward(ids) {
		earlier := &Backup{ID: id}
		started, err := readDocument[record](ctx, r, earlier.getRecordName())
		if err != nil || started.ClusterID != backup.ClusterID || started.PartCount != backup.PartCount {
			continue
		}
		if finished, err := readDocument[manifest](ctx, r, earlier.getManifestName(part)); err == nil {
			return finished.Chunks, nil
		}
	}
	return nil, err
}

func (w *chunkWriter) addHead(ctx context.Context, added head) error {
	for ; len(w.earlierChunks) > 1; w.earlierChunks = w.earlierChunks[1:] {
		if earlier := &w.earlierChunks[0]; compareHeads(added, head{TenantID: earlier.LastTenantID, Key: earlier.LastKey}) <= 0 {
			break
		}
		if err := w.endChunk(ctx, newChunkHeadCount/2); err != nil {
			return err
		}
	}
	if w.heads = append(w.heads, added); len(w.heads) < maxChunkHeadCount {
		return nil
	}
	return w.writeBase(newChunkHeadCount)
}

func (w *chunkWriter) finish(ctx context.Context) error { return w.endChunk(ctx, 1) }

// endChunk leaves the heads to the next chunk if they need a new base and are fewer than minBaseCount.
func (w *chunkWriter) endChunk(ctx context.Context, minBaseCount int) error {
	if len(w.heads) == 0 {
		return nil
	}
	base, err := w.readEarlierBase(ctx)
	if err != nil {
		return err
	}
	if changes := computeDelta(base, w.heads); changes.countChanges()*100 <= len(base)*maxDeltaPercent {
		written := chunk{Base: w.earlierChunks[0].Base}
		if changes.countChanges() > 0 {
			written.Delta, err = w.writeDocument(changes)
		}
		w.appendChunk(written, len(w.heads))
	} else if len(w.heads) >= minBaseCount {
		err = w.writeBase(len(w.heads))
	}
	return err
}

// readEarlierBase returns nil if there is no base on which a new backup may depend.
func (w *chunkWriter) readEarlierBase(ctx context.Context) ([]head, error) {
	if len(w.earlierChunks) == 0 {
		return nil, nil
	}
	hash := w.earlierChunks[0].Base
	if isStored, err := w.index.isStored(hash); !isStored {
		return nil, err
	}
	base, err := readPackedDocument[[]head](ctx, w.index, hash)
	if errors.Is(err, errUndecodable) {
		return nil, nil
	}
	return base, err
}

func (w *chunkWriter) writeBase(headCount int) error {
	hash, err := w.writeDocument(w.heads[:headCount])
	w.appendChunk(chunk{Base: hash}, headCount)
	return err
}

// writeDocument gives document a pack of its own, so that one lost object has the keys of only one chunk.
func (w *chunkWriter) writeDocument(document any) (body.Hash, error) {
	content, err := encodeDocument(document)
	hash := body.Sum(content)
	if err != nil {
		return hash, err
	}
	if isIntact, err := w.index.verifyStored(w.uploader.ctx, hash); isIntact || err != nil {
		return hash, err
	}
	defer w.uploader.flushPack()
	return hash, w.uploader.addBody(hash, content)
}

func (w *chunkWriter) appendChunk(written chunk, headCount int) {
	last := w.heads[headCount-1]
	written.FirstTenantID, written.LastTenantID, written.LastKey = w.heads[0].TenantID, last.TenantID, last.Key
	if count := len(w.chunks); count > 0 && w.chunks[count-1].LastTenantID == written.FirstTenantID {
		written.StartAfter = w.chunks[count-1].LastKey
	}
	w.heads, w.chunks = slices.Delete(w.heads, 0, headCount), append(w.chunks, written)
}
