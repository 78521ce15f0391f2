package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/cluster/body"
)

type head struct {
	TenantID    uint64    `json:"tenant_id"`
	Key         string    `json:"key"`
	Hash        body.Hash `json:"hash"`
	Size        int64     `json:"size"`
	ExpiresAt   int64     `json:"expires_at,omitzero"`
	ContentType string    `json:"content_type,omitzero"`
	Metadata    string    `json:"metadata,omitzero"`
}

func compareHeads(a, b head) int {
	return cmp.Or(cmp.Compare(a.TenantID, b.TenantID), strings.Compare(a.Key, b.Key))
}

// chunk describes consecutive heads, in the order of tenant id and key. Its documents are bodies in packs, so backups
// share them under the same rules as values.
type chunk struct {
	// Base is a list of heads, and Delta, unless it is zero, a delta to apply to that list.
	Base          body.Hash `json:"base"`
	Delta         body.Hash `json:"delta,omitzero"`
	FirstTenantID uint64    `json:"first_tenant_id"`
	LastTenantID  uint64    `json:"last_tenant_id"`
	// StartAfter is the first tenant's last key in the previous chunk, if it has one.
	StartAfter string `json:"start_after"`
	LastKey    string `json:"last_key"`
}

func (c chunk) hasDelta() bool { return c.Delta != body.Hash{} }

type delta struct {
	RemovedIndexes []int  `json:"removed_indexes"`
	Added          []head `json:"added"`
}

func (d delta) countChanges() int { return max(len(d.RemovedIndexes), len(d.Added)) }

func computeDelta(base, heads []head) (changes delta) {
	for index, old := range base {
		for len(heads) > 0 && compareHeads(heads[0], old) < 0 {
			changes.Added, heads = append(changes.Added, heads[0]), heads[1:]
		}
		if len(heads) > 0 && heads[0] == old {
			heads = heads[1:]
		} else {
			changes.RemovedIndexes = append(changes.RemovedIndexes, index)
		}
	}
	changes.Added = append(changes.Added, heads...)
	return changes
}

func applyDelta(base []head, changes delta) []head {
	heads := make([]head, 0, len(base)+len(changes.Added))
	for index, old := range base {
		if _, isRemoved := slices.BinarySearch(changes.RemovedIndexes, index); !isRemoved {
			heads = append(heads, old)
		}
	}
	heads = append(heads, changes.Added...)
	slices.SortFunc(heads, compareHeads)
	return heads
}

// readHeads fails with errUndecodable if a document of source is missing or damaged.
func (x *bodyIndex) readHeads(ctx context.Context, source chunk) ([]head, error) {
	base, err := readPackedDocument[[]head](ctx, x, source.Base)
	if err != nil || !source.hasDelta() {
		return base, err
	}
	changes, err := readPackedDocument[delta](ctx, x, source.Delta)
	if err != nil {
		return nil, err
	}
	return applyDelta(base, changes), nil
}

func readPackedDocument[Document any](ctx context.Context, index *bodyIndex, hash body.Hash) (document Document, err error) {
	contents, err := index.readHashes(ctx, []body.Hash{hash})
	if err != nil {
		return document, err
	}
	content, isIntact := contents[hash]
	if !isIntact {
		return document, fmt.Errorf("key list %s is missing, %w", hash, errUndecodable)
	}
	return decodeDocument[Document](hash.String(), content)
}
