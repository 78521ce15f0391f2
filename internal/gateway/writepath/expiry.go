package writepath

import (
	"errors"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

// UpdateExpiry gives a live key a new version with the expiry of attributes, in one log command.
func (w *Writer) UpdateExpiry(key []byte, attributes Attributes, options Options) (*wire.WriteResult, error) {
	switch {
	case attributes.TTLSeconds == 0 && attributes.ExpiresAt == 0:
		return nil, apierror.Invalidf("expiry_required", "the request has neither ttl nor expires_at; expected one of them")
	case len(attributes.Metadata) > 0:
		return nil, apierror.Invalidf("metadata_invalid", "X-Metadata is %.100q, but a renewal changes only the expiry", attributes.Metadata)
	}
	pending := newPendingWrite()
	update := &wire.ExpiryUpdate{TtlMs: attributes.TTLSeconds * 1000, ExpiresAtMs: attributes.ExpiresAt * 1000}
	pending.mutation.Kind = &wire.Mutation_ExpiryUpdate{ExpiryUpdate: update}
	if err := w.prepareWrite(pending, inflight.ActionWrite, key, &attributes, options); err != nil {
		return nil, err
	}
	result, err := w.commitWrite(pending)
	if options.Condition == nil && result.GetStatus() == wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED {
		return nil, errors.Join(apierror.ErrNotFound, apierror.ErrResultStored)
	}
	return result, err
}
