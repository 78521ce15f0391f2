package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/listedkey"
	"github.com/corvane/certkv/internal/cluster/body"
)

// verifyLastPut detects a restored tenant, in which no key has its earlier version. The generation may be the same.
func (r *importRun) verifyLastPut(ctx context.Context) error {
	earlier := &r.checkpoint.Earlier
	if earlier.LastKey == "" {
		r.checkpoint.MarkPossibleLoss()
		return nil
	}
	stored, err := r.tenant.Head(ctx, earlier.LastKey)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("verify %.100q: %w", earlier.LastKey, err)
	}
	if err != nil || stored.Version != earlier.LastVersion {
		r.checkpoint.MarkPossibleLoss()
	}
	return nil
}

func (r *importRun) checkUnknownOutcomes() error {
	if r.unknownCount == 0 {
		return nil
	}
	return fmt.Errorf("%d records were not put, because an earlier run may have put them and a client may have changed or "+
		"deleted their keys since. All other records are imported. To put these too, add --put-unknown", r.unknownCount)
}

// checkChangedKeys fails unless the finished keys that differ are known to be later writes or expiries.
func (r *importRun) checkChangedKeys() error {
	isGenerationKnown := r.summary.KeyCount > 0 // Only a put shows the current generation.
	if r.summary.ChangedCount == 0 || isGenerationKnown && !r.checkpoint.GetProgress().MayHaveLostPuts {
		return nil
	}
	return fmt.Errorf("%d keys that an earlier run imported are now absent or different, and were not put again: "+
		"the cause may be a restore or a loss of entries, or else later writes or expiry. All other records are imported. "+
		"To put every record again, also over later writes, add --restart; to keep these keys as they are, do nothing", r.summary.ChangedCount)
}

// verifyPair checks a record that an interrupted run has finished. It never puts it, because that could undo a later write.
func (r *importRun) verifyPair(ctx context.Context, next *pair, value []byte) (recordResult, error) {
	stored, err := r.tenant.Head(ctx, next.key)
	switch {
	case err != nil && !errors.Is(err, client.ErrNotFound):
		return recordResult{}, err
	case err == nil && next.matchesEntry(stored, value):
		return recordResult{outcome: outcomeResumed}, nil
	}
	return recordResult{outcome: outcomeChanged}, nil
}

// matchesEntry reports whether stored has value and the pair's attributes.
func (p *pair) matchesEntry(stored *client.Entry, value []byte) bool {
	expected := p.options
	hasExpiry := stored.ExpiresAt == expected.ExpiresAt
	if expected.TTL > 0 {
		hasExpiry = stored.ExpiresAt != 0
	}
	return hasExpiry && stored.Hash == body.Sum(value).String() &&
		bytes.Equal(normalizeMetadata(stored.Metadata), normalizeMetadata(expected.Metadata)) &&
		cmp.Or(stored.ContentType, listedkey.DefaultContentType) == cmp.Or(expected.ContentType, listedkey.DefaultContentType)
}

// normalizeMetadata removes whitespace and needless escapes, in which a list, a get and a file differ.
func normalizeMetadata(metadata []byte) []byte {
	normalized, _ := jsontext.AppendFormat(nil, metadata, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // An error appends metadata unchanged.
	return normalized
}
