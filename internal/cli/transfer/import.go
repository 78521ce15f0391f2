package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/pipeline"
)

// ImportOptions describe an import. Path is a file, a directory, or "-" for Input.
type ImportOptions struct {
	Options
	Input io.Reader
	// CheckpointDirectory replaces the user's cache directory as the location of checkpoints.
	CheckpointDirectory string
}

// Import checks the whole input, and then puts the last record of each key. If an import of the same content for the
// same tenant was interrupted, it puts the remaining records and then verifies the finished ones.
func Import(ctx context.Context, tenant *client.Client, options ImportOptions) (*Summary, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	input, err := openSource(ctx, options)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	run := &importRun{tenant: tenant, input: input, options: options.Options}
	keyHashes, digest, err := checkSource(ctx, input, options.Options)
	if err == nil {
		run.lastIndexes, err = findLastRecords(ctx, input, keyHashes)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was imported", err)
	}
	run.keyCount, run.checkpoint = int64(len(keyHashes)), openCheckpoint(options, digest)
	defer run.checkpoint.closeFile()
	resumedCount := run.checkpoint.FinishedCount
	if resumedCount > 0 {
		fmt.Fprintf(options.Messages, "continuing an interrupted import after %d of %d keys; --restart starts from the beginning\n", resumedCount, run.keyCount)
		err = run.verifyLastPut(ctx)
	}
	if err == nil {
		err = run.processRecords(ctx, "importing", resumedCount, run.keyCount, run.putPair)
	}
	if err == nil && resumedCount > 0 {
		err = run.processRecords(ctx, "verifying", 0, resumedCount, run.verifyPair)
	}
	if err != nil {
		if run.checkpoint.FinishedCount == 0 {
			return nil, err
		}
		run.checkpoint.save()
		return nil, fmt.Errorf("%w; %d of %d keys are imported, and the same command continues from there", err, run.checkpoint.FinishedCount, run.keyCount)
	}
	if err := run.checkChangedKeys(); err != nil {
		run.checkpoint.save() // Without it, a retry of the command would overwrite the changed keys.
		return nil, err
	}
	return &run.summary, run.checkpoint.remove()
}

func checkSource(ctx context.Context, input source, options Options) (keyHashes []uint64, digest []byte, err error) {
	bar := options.newProgressBar("checking", 0)
	defer bar.Close()
	hasher := xxhash.New()
	for next, err := range input.readPairs(ctx, hasher, options.Messages) {
		if err == nil && next.path != "" {
			var value []byte
			value, err = ReadValueFile(next.path)
			_, _ = hasher.Write(value) // a hash never fails
		}
		if err != nil {
			return nil, nil, err
		}
		keyHashes = append(keyHashes, xxhash.Sum64String(next.key))
		_ = bar.Add(1)
	}
	return keyHashes, hasher.Sum(nil), nil
}

type importRun struct {
	tenant      *client.Client
	input       source
	options     Options
	keyCount    int64
	lastIndexes map[string]int64 // from findLastRecords
	checkpoint  *checkpoint
	summary     Summary
	uploader    uploader
	window      pipeline.Window
}

type recordOutcome int

const (
	outcomePut recordOutcome = iota
	outcomeSuperseded
	outcomeExpired
	outcomeResumed
	outcomeChanged
)

type recordResult struct {
	outcome recordOutcome
	version uint64 // of the put
	pair    *pair
}

type recordProcessor func(ctx context.Context, next *pair, value []byte) (recordResult, error)

// processRecords calls process for each record from startIndex up to endIndex that is the last of its key.
func (r *importRun) processRecords(ctx context.Context, description string, startIndex, endIndex int64, process recordProcessor) error {
	bar := r.options.newProgressBar(description, endIndex-startIndex)
	defer bar.Close()
	// A put that was abandoned could commit after a client's later one, so those in flight run to their end.
	requestContext := context.WithoutCancel(ctx)
	nextIndex, finishedCount := startIndex, startIndex
	prepare := func(next *pair) pipeline.Job[recordResult] {
		isSuperseded := r.lastIndexes[next.key] > nextIndex
		nextIndex++
		return pipeline.Job[recordResult]{SizeBytes: next.sizeBytes, Run: func() (result recordResult, err error) {
			if isSuperseded {
				return recordResult{outcome: outcomeSuperseded}, nil
			}
			err = r.window.SendRequest(ctx, next.sizeBytes, func() (err error) {
				result, err = processRecord(requestContext, next, process)
				return err
			})
			return result, err
		}}
	}
	for result, err := range pipeline.MapInOrder(ctx, r.readRecords(ctx, startIndex, endIndex), r.options.Concurrency, prepare) {
		if err != nil {
			return err
		}
		r.countResult(result)
		if finishedCount++; finishedCount > r.checkpoint.FinishedCount {
			r.checkpoint.advance(result)
		}
		_ = bar.Add(1)
	}
	return nil
}

func (r *importRun) readRecords(ctx context.Context, startIndex, endIndex int64) iter.Seq2[*pair, error] {
	return func(yield func(*pair, error) bool) {
		var index int64
		for next, err := range r.input.readPairs(ctx, io.Discard, io.Discard) {
			isPastEnd := index == endIndex && endIndex < r.keyCount // A directory may have gained files since the check.
			if isPastEnd || (err != nil || index >= startIndex) && !yield(next, err) {
				return
			}
			index++
		}
	}
}

func processRecord(ctx context.Context, next *pair, process recordProcessor) (result recordResult, err error) {
	value := next.value
	if next.path != "" {
		value, err = ReadValueFile(next.path)
	}
	if err == nil {
		result, err = process(ctx, next, value)
	}
	if err != nil {
		return result, fmt.Errorf("put %.100q: %w", next.key, err)
	}
	result.pair = next
	return result, nil
}

func (r *importRun) putPair(ctx context.Context, next *pair, value []byte) (recordResult, error) {
	version, err := r.uploader.putValue(ctx, r.tenant, next.key, value, &next.options)
	if refusal, isRefused := errors.AsType[*client.Error](err); isRefused && refusal.Code == "expires_at_invalid" {
		return recordResult{outcome: outcomeExpired}, nil // The cluster's clock decides, not that of this machine.
	}
	return recordResult{outcome: outcomePut, version: version}, err
}

func (r *importRun) countResult(result recordResult) {
	const maxNamedKeyCount = 20
	switch result.outcome {
	case outcomePut:
		r.summary.KeyCount++
		r.summary.ValueBytes += result.pair.sizeBytes
	case outcomeSuperseded:
		r.summary.SupersededCount++
	case outcomeExpired:
		r.summary.ExpiredCount++
	case outcomeResumed:
		r.summary.ResumedCount++
	case outcomeChanged:
		if r.summary.ChangedCount++; r.summary.ChangedCount <= maxNamedKeyCount {
			fmt.Fprintf(r.options.Messages, "key %.100q was changed or deleted after its import, or has expired; --restart puts it again\n", result.pair.key)
		}
	}
}
