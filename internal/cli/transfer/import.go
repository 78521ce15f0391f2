package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/cluster/body"
)

// ImportOptions describe an import. Path is a file, a directory, or "-" for Input.
type ImportOptions struct {
	Options
	Input io.Reader
	// CheckpointDirectory replaces the user's cache directory as the location of checkpoints.
	CheckpointDirectory string
}

// Import checks the whole input, and then puts its keys. If a key occurs twice, the later value wins.
// If an import of the same content for the same tenant was interrupted, it skips those of its keys that are still stored.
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
	if run.checkpoint.FinishedCount > 0 {
		fmt.Fprintf(options.Messages, "continuing an interrupted import after %d of %d keys; --restart starts from the beginning\n", run.checkpoint.FinishedCount, keyCount)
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
	wasStored bool // by an interrupted run
}

func (r *importRun) putAll(ctx context.Context, input source, options Options, keyCount int64) error {
	bar := options.newProgressBar("importing", keyCount)
	defer bar.Close()
	// A put that was abandoned could commit after a later one of the same key, so those in flight run to their end.
	putContext := context.WithoutCancel(ctx)
	var startedCount, finishedCount int64
	checkpointCount := r.checkpoint.FinishedCount
	prepare := func(next *pair) pipeline.Job[*putResult] {
		startedCount++
		return r.preparePut(putContext, next, startedCount <= checkpointCount)
	}
	for result, err := range pipeline.MapInOrder(ctx, input.readPairs(ctx, io.Discard, io.Discard), options.Concurrency, prepare) {
		if err != nil {
			return err
		}
		if r.lastPuts[result.pair.key] == result {
			delete(r.lastPuts, result.pair.key)
		}
		switch {
		case result.wasStored:
			r.summary.ResumedCount++
		case result.isExpired:
			r.summary.ExpiredCount++
		default:
			r.summary.KeyCount++
			r.summary.ValueBytes += result.pair.sizeBytes
		}
		if finishedCount++; finishedCount > checkpointCount {
			r.checkpoint.advance()
		}
		_ = bar.Add(1)
	}
	return nil
}

func (r *importRun) preparePut(ctx context.Context, next *pair, mayBeStored bool) pipeline.Job[*putResult] {
	previous, result := r.lastPuts[next.key], &putResult{pair: next, done: make(chan struct{})}
	r.lastPuts[next.key] = result
	return pipeline.Job[*putResult]{SizeBytes: next.sizeBytes, Run: func() (*putResult, error) {
		defer close(result.done)
		if previous != nil {
			<-previous.done
			result.err = previous.err
		}
		if result.err == nil {
			result.err = r.putPair(ctx, result, mayBeStored)
		}
		return result, result.err
	}}
}

func (r *importRun) putPair(ctx context.Context, result *putResult, mayBeStored bool) (err error) {
	next, value := result.pair, result.pair.value
	if next.path != "" {
		value, err = ReadValueFile(next.path)
	}
	if err == nil && mayBeStored {
		result.wasStored, err = r.isPairStored(ctx, next, value)
	}
	if err == nil && !result.wasStored {
		err = r.uploader.putValue(ctx, r.tenant, next.key, value, &next.options)
	}
	switch refusal, isRefused := errors.AsType[*client.Error](err); {
	case isRefused && refusal.Code == "expires_at_invalid": // The cluster's clock decides, not that of this machine.
		result.isExpired = true
	case err != nil:
		return fmt.Errorf("put %.100q: %w", next.key, err)
	}
	return nil
}

// isPairStored verifies what a checkpoint claims. The files may have changed, or the cluster may be a restored one.
func (r *importRun) isPairStored(ctx context.Context, next *pair, value []byte) (bool, error) {
	stored, err := r.tenant.Head(ctx, next.key)
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return next.matchesEntry(stored, value), nil
}

// matchesEntry reports whether stored has value and the pair's attributes.
func (p *pair) matchesEntry(stored *client.Entry, value []byte) bool {
	const defaultContentType = "application/octet-stream"
	expected := p.options
	hasExpiry := stored.ExpiresAt == expected.ExpiresAt
	if expected.TTL > 0 {
		hasExpiry = stored.ExpiresAt != 0
	}
	return hasExpiry && stored.Hash == body.Sum(value).String() && bytes.Equal(stored.Metadata, expected.Metadata) &&
		cmp.Or(stored.ContentType, defaultContentType) == cmp.Or(expected.ContentType, defaultContentType)
}
