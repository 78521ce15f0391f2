package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/checkpoint"
)

// In a restore's checkpoint, each selected chunk has maxChunkHeadCount indexes, and its selected heads take the first
// of them. So a chunk that only one of two runs can read changes the index of no other key.

type indexRange struct{ start, end int64 }

var (
	errChangedAfterRestore = errors.New("it is absent or different, although an earlier run had finished it")
	errEarlierPutUnknown   = errors.New("it is absent or different, and its earlier put has an unknown outcome")
)

func (r *restoreRun) openCheckpoint(backup *Backup) (err error) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %v %q %t %d/%d",
		backup.ID, r.clusterID, r.targetIDs, r.Prefix, r.IsOverwrite, r.Part, r.PartCount))
	r.checkpoint, err = checkpoint.Open(checkpoint.Options{
		Directory: r.repository.options.CheckpointDirectory, Name: fmt.Sprintf("restore-%x", digest[:16]),
		IsRestart: r.IsRestart, Messages: r.repository.options.Messages,
	})
	if err == nil && r.checkpoint.Earlier.StartedCount > 0 {
		r.meter.printMessage("continuing an incomplete restore; --restart starts from the beginning")
	}
	return err
}

// assignIndexes numbers the puts of the chunk that has heads. It takes and returns the skipped ranges after the last put.
func assignIndexes(puts []*plannedPut, heads []head, firstIndex int64, skipped []indexRange) []indexRange {
	skipRange := func(start, end int64) {
		if last := len(skipped) - 1; last >= 0 && skipped[last].end == start {
			skipped[last].end = end
		} else if start < end {
			skipped = append(skipped, indexRange{start, end})
		}
	}
	nextIndex := firstIndex
	for _, put := range puts {
		if !put.isRepair {
			put.index = nextIndex + int64(slices.Index(heads[nextIndex-firstIndex:], put.head))
			skipRange(nextIndex, put.index)
			put.skippedRanges, skipped, nextIndex = skipped, nil, put.index+1
		}
	}
	skipRange(nextIndex, firstIndex+maxChunkHeadCount)
	return skipped
}

func (r *restoreRun) startPut(put *plannedPut) error {
	if put.isRepair {
		return nil
	}
	for _, skipped := range put.skippedRanges {
		if err := r.checkpoint.SkipRecords(skipped.start, skipped.end); err != nil {
			return err
		}
	}
	if r.checkpoint.Earlier.IsFinished(put.index) {
		return nil
	}
	return r.checkpoint.StartRecord(put.index)
}

// sendOnce sends put, unless an earlier run's put of the key may have taken effect, after which a client wrote it.
func (r *restoreRun) sendOnce(ctx context.Context, put *plannedPut) error {
	if put.isRepair {
		return put.send(ctx, client.PutOptions{})
	}
	earlier := r.checkpoint.Earlier.Pending[put.index]
	isFinished := r.checkpoint.Earlier.IsFinished(put.index)
	if (isFinished || earlier.MayHaveApplied) && put.ExpiresAt != 0 && put.ExpiresAt <= time.Now().Unix() {
		put.isExpired = true
		return nil
	} else if isFinished {
		return errChangedAfterRestore
	}
	options := client.PutOptions{
		RetryToken:   earlier.RetryToken,
		OnRetryToken: func(token string) error { return r.checkpoint.RecordAttempt(put.index, token, false) },
	}
	err := client.ErrOutcomeUnknown
	if earlier.RetryToken != "" {
		err = put.send(ctx, options)
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		if earlier.MayHaveApplied && !r.PutsUnknown {
			return errEarlierPutUnknown
		}
		options.RetryToken = ""
		err = put.send(ctx, options)
	}
	if err == nil || errors.Is(err, client.ErrPreconditionFailed) {
		r.checkpoint.FinishRecord(put.index, "", 0)
	} else if !errors.Is(err, client.ErrOutcomeUnknown) {
		_ = r.checkpoint.RecordRefusal(put.index) // If that fails, the key stays in doubt.
	}
	return err
}

// checkWithheldKeys fails if the run has left out keys because of an earlier run.
func (r *restoreRun) checkWithheldKeys() (err error) {
	if r.unknownCount > 0 {
		err = fmt.Errorf("%d keys were not put, because an earlier run may have put them and a client may have changed or "+
			"deleted them since; to put them, add --put-unknown", r.unknownCount)
	}
	if r.changedCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys that an earlier run had finished are now absent or different, and were "+
			"not put again; to put them, also over later writes and deletes, add --restart", r.changedCount))
	}
	if err != nil {
		return fmt.Errorf("%w; no token was restored", err)
	}
	return nil
}
