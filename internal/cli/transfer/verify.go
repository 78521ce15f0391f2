package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/listedkey"
	"github.com/corvane/certkv/internal/cluster/body"
)

// verifyPair checks a record that an interrupted run has finished. A difference is a later write of a client and is kept,
// unless the cluster has been restored or has lost entries.
func (r *importRun) verifyPair(ctx context.Context, next *pair, value []byte) (recordResult, error) {
	stored, err := r.tenant.Head(ctx, next.key)
	switch {
	case err != nil && !errors.Is(err, client.ErrNotFound):
		return recordResult{}, err
	case err == nil && next.matchesEntry(stored, value):
		return recordResult{outcome: outcomeResumed}, nil
	case r.checkpoint.HasGenerationChanged:
		return r.putPair(ctx, next, value)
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
