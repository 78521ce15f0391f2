package wire

import "github.com/corvane/certkv/internal/cluster/body"

// SetWrite makes the buffer's command that of a Write, which encodes its kind in empty fields and flags.
func (b *CommandBuffer) SetWrite(write *Write) {
	b.Clear()
	b.identity = CommandIdentity{
		RequestId: write.RequestId, Fingerprint: write.Fingerprint, RetentionMs: write.RetentionMs, KeepUntilMs: write.KeepUntilMs,
		IsCopy: write.IsCopy, ContentId: write.ContentId, IsClientRetry: write.IsClientRetry, IsFirstAttemptAnswered: write.IsFirstAttemptAnswered,
	}
	if write.CanceledDeadlineMs != 0 {
		b.Cancellation, b.deadline.ElapsedMs = &Cancellation{Key: write.Key}, write.CanceledDeadlineMs
		return
	}
	b.deadline = CommandDeadline{ElapsedMs: write.DeadlineMs, GroupId: write.DeadlineGroupId, RoutesEpoch: write.DeadlineRoutesEpoch}
	switch mutation := b.SetMutation(write.Key, write.Condition); {
	case write.IsExpiryUpdate:
		mutation.Kind = &Mutation_ExpiryUpdate{&ExpiryUpdate{TtlMs: write.TtlMs, ExpiresAtMs: write.ExpiresAtMs}}
	case len(write.Hash) > 0:
		b.body.Hash, b.body.Size, b.put.ReceiptEpoch = write.Hash, write.Size, write.Epoch
		b.put.ContentType, b.put.Metadata, b.put.TtlMs, b.put.ExpiresAtMs = write.ContentType, write.Metadata, write.TtlMs, write.ExpiresAtMs
	case write.IsCopy:
		mutation.Kind = &Mutation_AbsentSource{&AbsentSource{}}
	default:
		mutation.Kind = &Mutation_Delete{&Delete{}}
	}
}

// ConvertToWrite reverses SetWrite. A result query becomes a put without receipts, which gets WRITE_STATUS_STALE_EPOCH
// in place of WRITE_STATUS_NO_RESULT.
func (c *Command) ConvertToWrite(receipts []*Receipt) *Write {
	identity, deadline := c.Identity, c.Deadline
	write := &Write{
		Key: c.GetFirstKey(), RequestId: identity.RequestId, Fingerprint: identity.Fingerprint, RetentionMs: identity.RetentionMs,
		KeepUntilMs: identity.KeepUntilMs, IsCopy: identity.IsCopy, ContentId: identity.ContentId, IsClientRetry: identity.IsClientRetry,
		IsFirstAttemptAnswered: identity.IsFirstAttemptAnswered,
	}
	if c.Cancellation != nil {
		write.CanceledDeadlineMs = deadline.ElapsedMs
		return write
	}
	write.DeadlineMs, write.DeadlineGroupId, write.DeadlineRoutesEpoch = deadline.ElapsedMs, deadline.GroupId, deadline.RoutesEpoch
	if c.ResultQuery != nil {
		write.Hash = make([]byte, body.HashSize)
		return write
	}
	mutation := c.Mutations[0]
	write.Condition, write.IsExpiryUpdate = mutation.Condition, mutation.GetExpiryUpdate() != nil
	write.TtlMs, write.ExpiresAtMs = mutation.GetExpiry()
	if put := mutation.GetPut(); put != nil {
		write.Hash, write.Size, write.ContentType, write.Metadata = put.Body.Hash, put.Body.Size, put.ContentType, put.Metadata
		write.Epoch, write.Receipts = put.ReceiptEpoch, receipts
	}
	return write
}

// ConvertToExecuteRequest omits GatewayClock.
func (r *CommitRequest) ConvertToExecuteRequest() *ExecuteRequest {
	converted := &ExecuteRequest{GroupId: r.GroupId, OfferedValues: r.OfferedValues, Witnessed: r.Witnessed}
	var buffer CommandBuffer
	for _, write := range r.Writes {
		buffer.SetWrite(write)
		submission := &Submission{Receipts: write.Receipts}
		submission.Seal(&buffer.Command)
		converted.Submissions = append(converted.Submissions, submission)
	}
	return converted
}

// ConvertToCommitRequest reverses ConvertToExecuteRequest.
func (r *ExecuteRequest) ConvertToCommitRequest() (*CommitRequest, error) {
	converted := &CommitRequest{GroupId: r.GroupId, OfferedValues: r.OfferedValues, Witnessed: r.Witnessed}
	var buffer CommandBuffer
	for _, submission := range r.Submissions {
		if err := buffer.Decode(submission.Command, submission.Checksum); err != nil {
			return nil, err
		}
		converted.Writes = append(converted.Writes, buffer.ConvertToWrite(submission.Receipts))
	}
	return converted, nil
}
