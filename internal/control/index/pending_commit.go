package index

import (
	"errors"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

const (
	maxRequestBytes      = 6 << 20
	maxRequestWriteCount = 8192
	requestOverhead      = 256

	maxContentTypeSize = 256
	// The limit on a tenant's metadata is 1 KiB; escapes can make it six times as long.
	maxMetadataSize = 8 << 10
	maxReceiptCount = 16
	// maxTTLMs keeps an expiry from overflowing.
	maxTTLMs = 1 << 62
)

// pendingCommit is a request for a log entry with commands, which may be none.
type pendingCommit struct {
	commands  []*pendingCommand
	byteCount int
	maxEpoch  uint64
	// mapDeadline is set once the request has started to wait for maxEpoch.
	mapDeadline time.Time
	// throttleDeadline is set once the request has met an active moveThrottle.
	throttleDeadline time.Time
	done             func(commitResult, error) // must not block
}

// commitResult has one outcome for each command of a pendingCommit.
type commitResult struct {
	outcomes []state.Outcome
	position *wire.CommitPosition // at or after the commands' entry; nil if there is none
}

// pendingCommand is a decoded submission, with room for its part of a log entry.
type pendingCommand struct {
	wire.CommandBuffer
	submission    *wire.Submission
	logged        wire.LoggedCommand
	receiptCheck  wire.ReceiptCheck
	receiptChecks [1]*wire.ReceiptCheck
}

// pendingCommands takes a command back once its entry is encoded.
var pendingCommands = sync.Pool{New: func() any { return &pendingCommand{} }}

// newPendingCommit fails unless every command is intact and valid, and has a form at the feature level of clusterMap.
func newPendingCommit(request *wire.ExecuteRequest, clusterMap *clustermap.Map) (*pendingCommit, error) {
	pending := &pendingCommit{byteCount: requestOverhead + request.SizeVT()}
	if pending.byteCount > maxRequestBytes || len(request.Submissions) > maxRequestWriteCount {
		return nil, rpc.Errorf(rpc.CodeInvalid, "request has %d bytes and %d commands; the limits are %d and %d",
			pending.byteCount, len(request.Submissions), maxRequestBytes, maxRequestWriteCount)
	}
	pending.commands = make([]*pendingCommand, len(request.Submissions))
	for index, submission := range request.Submissions {
		command := pendingCommands.Get().(*pendingCommand)
		if err := command.decodeSubmission(submission); err != nil {
			return nil, err
		}
		if !command.HasLegacyForm() && !clusterMap.HasFeatureLevel(release.FeatureLevel3) {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "the leader's map of epoch %d lacks feature level %d", clusterMap.Epoch, release.FeatureLevel3)
		}
		pending.commands[index] = command
		for _, mutation := range command.Mutations {
			pending.maxEpoch = max(pending.maxEpoch, mutation.GetPut().GetReceiptEpoch())
		}
	}
	return pending, nil
}

// refuseCommands answers the selected commands with status, and keeps them out of the log entry.
func (p *pendingCommit) refuseCommands(status wire.WriteStatus, isSelected func(*pendingCommand) bool) {
	outcomes, done := make([]state.Outcome, len(p.commands)), p.done
	var keptIndexes []int
	var kept []*pendingCommand
	for index, command := range p.commands {
		if isSelected(command) {
			outcomes[index].Status = status
		} else {
			kept, keptIndexes = append(kept, command), append(keptIndexes, index)
		}
	}
	p.commands, p.done = kept, func(result commitResult, err error) {
		for position, outcome := range result.outcomes {
			outcomes[keptIndexes[position]] = outcome
		}
		done(commitResult{outcomes, result.position}, err)
	}
}

func (c *pendingCommand) decodeSubmission(submission *wire.Submission) error {
	c.submission = submission
	switch err := c.Decode(submission.Command, submission.Checksum); {
	case errors.Is(err, wire.ErrChecksumMismatch): // The gateway encodes its next attempt again.
		return rpc.Errorf(rpc.CodeUnavailable, "%v; check the memory of the gateway and the index leader", err)
	case err != nil:
		return rpc.Errorf(rpc.CodeInvalid, "%v", err)
	case len(submission.Receipts) > maxReceiptCount*max(len(c.Mutations), 1):
		return rpc.Errorf(rpc.CodeInvalid, "command has %d receipts; the limit is %d for each mutation", len(submission.Receipts), maxReceiptCount)
	}
	for _, mutation := range c.Mutations {
		if err := checkMutationLimits(mutation); err != nil {
			return err
		}
	}
	for key := range c.IterateKeys {
		if err := checkKeys(key); err != nil {
			return err
		}
	}
	return nil
}

func checkMutationLimits(mutation *wire.Mutation) error {
	put := mutation.GetPut()
	switch ttlMs, expiresAtMs := mutation.GetExpiry(); {
	case len(put.GetContentType()) > maxContentTypeSize:
		return rpc.Errorf(rpc.CodeInvalid, "content_type is %d bytes; the limit is %d", len(put.ContentType), maxContentTypeSize)
	case len(put.GetMetadata()) > maxMetadataSize:
		return rpc.Errorf(rpc.CodeInvalid, "metadata is %d bytes; the limit is %d", len(put.Metadata), maxMetadataSize)
	case ttlMs < 0 || ttlMs > maxTTLMs || expiresAtMs < 0 || ttlMs > 0 && expiresAtMs > 0:
		return rpc.Errorf(rpc.CodeInvalid, "ttl_ms=%d and expires_at_ms=%d: both must be 0 to %d, and one must be 0", ttlMs, expiresAtMs, int64(maxTTLMs))
	}
	return nil
}

func (c *pendingCommand) hasTTL() bool {
	for _, mutation := range c.Mutations {
		if ttlMs, _ := mutation.GetExpiry(); ttlMs != 0 {
			return true
		}
	}
	return false
}
