package wire

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
)

const (
	// RequestIDSize is the length of a request id and of a content id.
	RequestIDSize = 16
	// MaxMutationCount is the number of mutations that this release applies in one command.
	MaxMutationCount = 100
	// MaxIncrementCount is the number of increments in one command.
	MaxIncrementCount = 1024
)

// ErrChecksumMismatch reports a command whose bytes have changed since its gateway encoded it.
var ErrChecksumMismatch = errors.New("the command does not match its checksum")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Seal encodes command and sets its checksum.
func (s *Submission) Seal(command *Command) {
	s.Command, _ = command.MarshalVT() // It cannot fail for this schema.
	s.Checksum = crc32.Checksum(s.Command, castagnoliTable)
}

// CommandBuffer holds a Command together with the messages of one put, so that neither building nor decoding a put
// allocates. Identity and Deadline are never nil after Clear or Decode. It must not be copied then.
type CommandBuffer struct {
	Command
	identity  CommandIdentity
	deadline  CommandDeadline
	mutations [1]*Mutation
	mutation  Mutation
	putKind   Mutation_Put
	put       Put
	body      BodyRef
}

// Clear leaves a command with an empty identity and deadline, and nothing else.
func (b *CommandBuffer) Clear() {
	*b = CommandBuffer{}
	b.Identity, b.Deadline, b.Mutations = &b.identity, &b.deadline, b.mutations[:0]
	b.mutations[0], b.mutation.Kind, b.putKind.Put, b.put.Body = &b.mutation, &b.putKind, &b.put, &b.body
}

// SetMutation follows Clear, and returns the command's only mutation. That is an empty put, unless the caller sets its Kind.
func (b *CommandBuffer) SetMutation(key []byte, condition *Condition) *Mutation {
	b.Mutations, b.mutation.Key, b.mutation.Condition = b.mutations[:], key, condition
	return &b.mutation
}

// Decode verifies the checksum, and fails on a malformed command and on anything that a later release has added.
// The command refers to encoded.
func (b *CommandBuffer) Decode(encoded []byte, checksum uint32) error {
	b.Clear()
	if actual := crc32.Checksum(encoded, castagnoliTable); actual != checksum {
		return fmt.Errorf("%w: checksum=%08x, expected %08x", ErrChecksumMismatch, actual, checksum)
	}
	if err := b.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("decode command: %w", err)
	}
	if !b.isKnownPut() {
		if err := CheckKnown(&b.Command); err != nil {
			return err
		}
	}
	return b.checkStructure()
}

// isKnownPut spares an unconditional put the reflection of CheckKnown, which would cost more than its decoding.
func (b *CommandBuffer) isKnownPut() bool {
	unknownBytes := len(b.unknownFields) + len(b.identity.unknownFields) + len(b.deadline.unknownFields) +
		len(b.mutation.unknownFields) + len(b.put.unknownFields) + len(b.body.unknownFields)
	return unknownBytes == 0 && len(b.Mutations) == 1 && b.mutation.GetPut() == &b.put && b.mutation.Condition == nil &&
		b.Cancellation == nil && b.ResultQuery == nil && b.Increment == nil
}

func (c *Command) checkStructure() error {
	kindCount := 0
	for _, hasKind := range [...]bool{len(c.Mutations) > 0, c.Cancellation != nil, c.ResultQuery != nil} {
		if hasKind {
			kindCount++
		}
	}
	switch identity := c.Identity; {
	case kindCount != 1:
		return fmt.Errorf("command has %d of mutations, cancellation and result_query, expected 1", kindCount)
	case len(c.Mutations) > MaxMutationCount:
		return release.NewUnknownError("command has %d mutations", len(c.Mutations))
	case len(c.Mutations) > 1 && hasDuplicates(c.Mutations, (*Mutation).GetKey):
		return errors.New("two mutations have one key")
	case c.Increment != nil:
		if err := c.checkIncrement(); err != nil {
			return err
		}
	case len(identity.RequestId) != RequestIDSize:
		return fmt.Errorf("request_id is %d bytes, expected %d", len(identity.RequestId), RequestIDSize)
	case len(identity.ContentId) != 0 && len(identity.ContentId) != RequestIDSize:
		return fmt.Errorf("content_id is %d bytes, expected 0 or %d", len(identity.ContentId), RequestIDSize)
	}
	for _, mutation := range c.Mutations {
		switch put := mutation.GetPut(); {
		case put == nil:
		case len(put.Body.GetHash()) != body.HashSize:
			return fmt.Errorf("hash is %d bytes, expected %d", len(put.Body.GetHash()), body.HashSize)
		case !body.Placement(put.Body.Placement).IsValidFor(put.Body.Size):
			return fmt.Errorf("placement=%d is invalid for size=%d", put.Body.Placement, put.Body.Size)
		}
	}
	return nil
}

func (c *Command) checkIncrement() error {
	requests := c.Increment.Requests
	switch {
	case len(c.Mutations) != 1 || c.GetFirstPut() == nil || c.Mutations[0].Condition == nil:
		return errors.New("increment needs one put with a condition")
	case len(requests) == 0 || len(requests) > MaxIncrementCount:
		return fmt.Errorf("increment has %d requests, expected 1 to %d", len(requests), MaxIncrementCount)
	case hasDuplicates(requests, func(request *IncrementRequest) []byte { return request.Identity.GetRequestId() }):
		return errors.New("two increments have one request_id")
	}
	for _, request := range requests {
		if identity := request.Identity; len(identity.GetRequestId()) != RequestIDSize || len(identity.ContentId) != 0 || request.Deadline == nil {
			return fmt.Errorf("an increment needs a deadline and a request_id of %d bytes, and takes no content_id", RequestIDSize)
		}
	}
	return nil
}

func hasDuplicates[T any](items []T, getID func(T) []byte) bool {
	ids := make(map[string]struct{}, len(items))
	for _, item := range items {
		ids[string(getID(item))] = struct{}{}
	}
	return len(ids) < len(items)
}

// HasLegacyForm reports whether ConvertToWrite can represent the command.
func (c *Command) HasLegacyForm() bool {
	return c.Increment == nil && (len(c.Mutations) == 0 ||
		len(c.Mutations) == 1 && c.Mutations[0].GetCheck() == nil && c.Mutations[0].GetRejectedIncrement() == nil)
}

// IterateKeys yields the index key of each mutation, or the only key of another command.
func (c *Command) IterateKeys(yield func([]byte) bool) {
	if len(c.Mutations) == 0 {
		yield(c.GetFirstKey())
	}
	for _, mutation := range c.Mutations {
		if !yield(mutation.Key) {
			return
		}
	}
}

// CountPuts returns the number of bodies that the command needs certified.
func (c *Command) CountPuts() (count int) {
	for _, mutation := range c.Mutations {
		if mutation.GetPut() != nil {
			count++
		}
	}
	return count
}

// GetFirstKey returns the index key that routes the command.
func (c *Command) GetFirstKey() []byte {
	switch {
	case len(c.Mutations) > 0:
		return c.Mutations[0].Key
	case c.Cancellation != nil:
		return c.Cancellation.Key
	default:
		return c.ResultQuery.GetKey()
	}
}

// GetFirstPut returns nil unless the command's first mutation is a put.
func (c *Command) GetFirstPut() *Put {
	if len(c.Mutations) == 0 {
		return nil
	}
	return c.Mutations[0].GetPut()
}

// GetExpiry returns the expiry that the mutation gives its key. Both results are 0 if it gives none.
func (m *Mutation) GetExpiry() (ttlMs, expiresAtMs int64) {
	put, update := m.GetPut(), m.GetExpiryUpdate()
	return cmp.Or(put.GetTtlMs(), update.GetTtlMs()), cmp.Or(put.GetExpiresAtMs(), update.GetExpiresAtMs())
}

// IsConditional reports whether the mutation's outcome depends on its key's live version.
func (m *Mutation) IsConditional() bool { return m.Condition != nil || m.GetExpiryUpdate() != nil }
