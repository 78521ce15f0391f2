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

// Import checks the whole input, and then puts its keys. If a key occurs twice, the later value wins.
// If an import of the same content for the same tenant was interrupted, it continues that one.
func Import(ctx context.Context, tenant *client.Client, options ImportOptions) (*Summary, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	input, err := openSource(ctx, options)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	keyCount, digest, err := checkSource(ctx, input, options.Options)
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was imported", err)
	}
	run := &importRun{tenant: tenant, checkpoint: openCheckpoint(options, digest), lastPuts: map[string]*putResult{}}
	run.summary.ResumedCount = run.checkpoint.FinishedCount
	if run.summary.ResumedCount > 0 {
		fmt.Fprintf(options.Messages, "continuing an interrupted import after %d of %d keys; --restart starts from the beginning\n", run.summary.ResumedCount, keyCount)
	}
	if err := run.putAll(ctx, input, options.Options, keyCount); err != nil {
		if run.checkpoint.FinishedCount == 0 {
			return nil, err
		}
		run.checkpoint.save()
		return nil, fmt.Errorf("%w; %d of %d keys are imported, and the same command continues from there", err, run.checkpoint.FinishedCount, keyCount)
	}
	return &run.summary, run.checkpoint.remove()
}

func checkSource(ctx context.Context, input source, options Options) (keyCount int64, digest []byte, err error) {
	bar := options.newProgressBar("checking", 0)
	defer bar.Close()
	hasher := xxhash.New()
	for _, err := range input.readPairs(ctx, hasher, options.Messages) {
		if err != nil {
			return 0, nil, err
		}
		keyCount++
		_ = bar.Add(1)
	}
	return keyCount, hasher.Sum(nil), nil
}

type importRun struct {
	tenant     *client.Client
	checkpoint *checkpoint
	summary    Summary
	uploader   uploader
	// lastPuts has the newest unfinished put of each key.
	lastPuts map[string]*putResult
}

type putResult struct {
	pair      *pair
	done      chan struct{}
	err       error
	isExpired bool
}

func (r *importRun) putAll(ctx context.Context, input source, options Options, keyCount int64) error {
	bar := options.newProgressBar("importing", keyCount-r.summary.ResumedCount)
	defer bar.Close()
	// A put that was abandoned could commit after a later one of the same key, so those in flight run to their end.
	putContext := context.WithoutCancel(ctx)
	remaining := skipPairs(input.readPairs(ctx, io.Discard, io.Discard), r.summary.ResumedCount)
	for result, err := range pipeline.MapInOrder(ctx, remaining, options.Concurrency, func(next *pair) pipeline.Job[*putResult] { return r.preparePut(putContext, next) }) {
		if err != nil {
			return err
		}
		if r.lastPuts[result.pair.key] == result {
			delete(r.lastPuts, result.pair.key)
		}
		if result.isExpired {
			r.summary.ExpiredCount++
		} else {
			r.summary.KeyCount++
			r.summary.ValueBytes += result.pair.sizeBytes
		}
		r.checkpoint.advance()
		_ = bar.Add(1)
	}
	return nil
}

func skipPairs(pairs iter.Seq2[*pair, error], skippedCount int64) iter.Seq2[*pair, error] {
	return func(yield func(*pair, error) bool) {
		var index int64
		for next, err := range pairs {
			index++
			if (index > skippedCount || err != nil) && !yield(next, err) {
				return
			}
		}
	}
}

func (r *importRun) preparePut(ctx context.Context, next *pair) pipeline.Job[*putResult] {
	previous, result := r.lastPuts[next.key], &putResult{pair: next, done: make(chan struct{})}
	r.lastPuts[next.key] = result
	return pipeline.Job[*putResult]{SizeBytes: next.sizeBytes, Run: func() (*putResult, error) {
		defer close(result.done)
		if previous != nil {
			<-previous.done
			result.err = previous.err
		}
		if result.err == nil {
			result.isExpired, result.err = r.putPair(ctx, next)
		}
		return result, result.err
	}}
}

func (r *importRun) putPair(ctx context.Context, next *pair) (isExpired bool, err error) {
	value := next.value
	if next.path != "" {
		value, err = ReadValueFile(next.path)
	}
	if err == nil {
		err = r.uploader.putValue(ctx, r.tenant, next.key, value, &next.options)
	}
	switch refusal, isRefused := errors.AsType[*client.Error](err); {
	case isRefused && refusal.Code == "expires_at_invalid": // The cluster's clock decides, not that of this machine.
		return true, nil
	case err != nil:
		return false, fmt.Errorf("put %.100q: %w", next.key, err)
	}
	return false, nil
}
