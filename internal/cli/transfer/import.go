package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/checkpoint"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/cli/pipeline"
)

// ImportOptions describe an import. Path is a file, a directory, or "-" for Input.
type ImportOptions struct {
	Options
	Input io.Reader
	// CheckpointDirectory replaces the user's cache directory as the location of checkpoints.
	CheckpointDirectory string
	// Format is one of ListFormats, or empty for an export or a file of wrangler without another store's fields.
	Format string
	// Include and Exclude are glob patterns for the files of a directory.
	Include, Exclude []string
	// PutsUnknown also puts the records whose earlier put has an outcome that cannot be determined.
	PutsUnknown bool
	// IsMirror skips the files of a directory that are stored already, and finally deletes the keys of Prefix that it lacks.
	IsMirror bool
}

// Import checks the whole input, and then puts the last record of each key. If an import of the same content for the
// same tenant was interrupted, it puts the records that took no effect, and then verifies the finished ones.
func Import(ctx context.Context, tenant *client.Client, options ImportOptions) (*Summary, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	input, err := openSource(ctx, options)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	run := &importRun{tenant: tenant, input: input, options: options}
	if run.directory, _ = input.(*directorySource); options.IsMirror && run.directory == nil {
		return nil, fmt.Errorf("--delete expects a directory, but %s is not one; a file does not say which keys it covers", options.Path)
	}
	var digest []byte
	if run.keyHashes, digest, err = checkSource(ctx, input, options.Options); err == nil {
		run.sortedHashes = slices.Sorted(slices.Values(run.keyHashes))
		run.lastIndexes, err = run.findLastRecords(ctx)
	}
	if err == nil && options.IsMirror {
		err = run.listStoredKeys(ctx)
	}
	if err == nil {
		run.checkpoint, err = checkpoint.Open(checkpoint.Options{
			Directory: options.CheckpointDirectory, Name: "import-" + options.computeFingerprint(digest),
			IsRestart: options.IsRestart, Messages: options.Messages,
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was imported", err)
	}
	if err = run.importRecords(ctx); err == nil {
		err = errors.Join(run.checkUnknownOutcomes(), run.checkChangedKeys())
	} else if count := run.checkpoint.GetProgress().CountFinished(); count > 0 {
		err = fmt.Errorf("%w; %d of %d keys are imported, and the same command continues from there", err, count, len(run.keyHashes))
	}
	if err == nil && options.IsMirror {
		err = run.deleteSurplusKeys(ctx)
	}
	if err != nil { // Without the checkpoint, a retry of the command would overwrite later writes.
		return nil, errors.Join(err, run.checkpoint.Close())
	}
	return &run.summary, run.checkpoint.Remove()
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
	tenant    *client.Client
	input     source
	directory *directorySource // input, or nil for a file
	options   ImportOptions
	// keyHashes has an element for each checked record, in the order of the input.
	keyHashes, sortedHashes []uint64
	lastIndexes             map[string]int64        // from findLastRecords
	stored                  map[string]client.Entry // from listStoredKeys
	checkpoint              *checkpoint.Checkpoint
	summary                 Summary
	unknownCount            int64
	uploader                uploader
	window                  pipeline.Window
}

type recordOutcome int

const (
	outcomePut recordOutcome = iota
	outcomeSuperseded
	outcomeExpired
	outcomeResumed
	outcomeChanged
	outcomeUnchanged
	// outcomeUnknown is that of a record that an earlier run may have put, and whose key is absent or different.
	outcomeUnknown
)

type recordResult struct {
	outcome recordOutcome
	version uint64 // of the put
	pair    *pair
}

func (r *importRun) importRecords(ctx context.Context) error {
	finishedCount := r.checkpoint.Earlier.CountFinished()
	if finishedCount == 0 {
		return r.processRecords(ctx, false)
	}
	fmt.Fprintf(r.options.Messages, "continuing an interrupted import after %d of %d keys; --restart starts from the beginning\n",
		finishedCount, len(r.keyHashes))
	if err := r.verifyLastPut(ctx); err != nil {
		return err
	}
	if err := r.processRecords(ctx, false); err != nil {
		return err
	}
	return r.processRecords(ctx, true)
}

// processRecords verifies the records that earlier runs have finished if isVerification, and puts the others if not.
func (r *importRun) processRecords(ctx context.Context, isVerification bool) error {
	earlier := &r.checkpoint.Earlier
	description, count, endIndex := "importing", int64(len(r.keyHashes))-earlier.CountFinished(), int64(len(r.keyHashes))
	if isVerification {
		description, count, endIndex = "verifying", earlier.CountFinished(), earlier.StartedCount
	}
	bar := r.options.newProgressBar(description, count)
	defer bar.Close()
	prepare := func(next *pair) pipeline.Job[recordResult] {
		var startErr error
		if !isVerification {
			startErr = r.checkpoint.StartRecord(next.index)
		}
		return pipeline.Job[recordResult]{SizeBytes: next.sizeBytes, Run: func() (recordResult, error) {
			if startErr != nil {
				return recordResult{}, startErr
			} else if isVerification {
				return r.processRecord(ctx, next, r.verifyPair)
			}
			result, err := r.processRecord(ctx, next, r.importPair)
			if err == nil && result.outcome != outcomeUnknown {
				r.checkpoint.FinishRecord(next.index, next.key, result.version)
			}
			return result, err
		}}
	}
	records := r.readRecords(ctx, endIndex, func(index int64) bool { return earlier.IsFinished(index) == isVerification })
	for result, err := range pipeline.MapInOrder(ctx, records, r.options.Concurrency, prepare) {
		if err != nil {
			return err
		}
		r.countResult(result)
		_ = bar.Add(1)
	}
	return nil
}

var errInputChanged = errors.New("the input has changed since it was checked")

// readRecords yields the selected records below endIndex. Each has the index that it had in the check, by which the
// checkpoint names it, so a file that a directory has gained since is skipped.
func (r *importRun) readRecords(ctx context.Context, endIndex int64, isSelected func(index int64) bool) iter.Seq2[*pair, error] {
	return func(yield func(*pair, error) bool) {
		var index int64
		for next, err := range r.input.readPairs(ctx, io.Discard, io.Discard) {
			if err != nil {
				yield(nil, err)
				return
			}
			hash := xxhash.Sum64String(next.key)
			if index < int64(len(r.keyHashes)) && hash == r.keyHashes[index] {
				if next.index = index; index == endIndex || isSelected(index) && !yield(next, nil) {
					return
				}
				index++
			} else if _, isChecked := slices.BinarySearch(r.sortedHashes, hash); isChecked || next.path == "" {
				yield(nil, errInputChanged)
				return
			} else {
				fmt.Fprintf(r.options.Messages, "skipping %s: created after the check\n", display.Quote(next.path))
			}
		}
		if index < int64(len(r.keyHashes)) {
			yield(nil, errInputChanged)
		}
	}
}

type recordProcessor func(ctx context.Context, next *pair, value []byte) (recordResult, error)

// processRecord calls process if next is the last record of its key.
func (r *importRun) processRecord(ctx context.Context, next *pair, process recordProcessor) (result recordResult, err error) {
	if r.lastIndexes[next.key] > next.index {
		return recordResult{outcome: outcomeSuperseded}, nil
	}
	err = r.window.SendRequest(ctx, next.sizeBytes, func() (err error) {
		value := next.value
		if next.path != "" {
			value, err = ReadValueFile(next.path)
		}
		if err == nil {
			// A put that was abandoned could commit after a client's later one, so those in flight run to their end.
			result, err = process(context.WithoutCancel(ctx), next, value)
		}
		if err != nil {
			return fmt.Errorf("put %.100q: %w", next.key, err)
		}
		return nil
	})
	result.pair = next
	return result, err
}

// importPair puts an unfinished record, unless an earlier run's put of it may have taken effect.
func (r *importRun) importPair(ctx context.Context, next *pair, value []byte) (recordResult, error) {
	earlier := r.checkpoint.Earlier.Pending[next.index]
	if earlier.RetryToken != "" {
		if result, err := r.putPair(ctx, next, value, earlier); !errors.Is(err, client.ErrOutcomeUnknown) {
			return result, err
		}
	}
	if earlier.MayHaveApplied {
		result, err := r.verifyPair(ctx, next, value)
		if err != nil || result.outcome == outcomeResumed {
			return result, err
		} else if !r.options.PutsUnknown {
			return recordResult{outcome: outcomeUnknown}, nil
		}
	}
	if r.isUnchanged(next, value) && earlier == (checkpoint.Attempt{}) {
		return recordResult{outcome: outcomeUnchanged}, nil
	}
	return r.putPair(ctx, next, value, checkpoint.Attempt{})
}

// putPair repeats earlier if that has a token, and starts a new put otherwise.
func (r *importRun) putPair(ctx context.Context, next *pair, value []byte, earlier checkpoint.Attempt) (recordResult, error) {
	version, err := r.uploader.putValue(ctx, r.tenant, upload{
		key: next.key, value: value, options: next.options, earlier: earlier,
		recordAttempt: func(token string, isByHash bool) error {
			return r.checkpoint.RecordAttempt(next.index, token, isByHash)
		},
	})
	if refusal, isRefused := errors.AsType[*client.Error](err); isRefused && refusal.Code == "expires_at_invalid" {
		return recordResult{outcome: outcomeExpired}, nil // The cluster's clock decides, not that of this machine.
	}
	if err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		_ = r.checkpoint.RecordRefusal(next.index) // If that fails, the record stays in doubt.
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
	case outcomeUnchanged:
		r.summary.UnchangedCount++
	case outcomeResumed:
		r.summary.ResumedCount++
	case outcomeChanged:
		if r.summary.ChangedCount++; r.summary.ChangedCount <= maxNamedKeyCount {
			fmt.Fprintf(r.options.Messages, "key %.100q was changed or deleted after its import, or has expired; --restart puts it again\n", result.pair.key)
		}
	case outcomeUnknown: // The user must decide about these keys, so all are named.
		r.unknownCount++
		fmt.Fprintf(r.options.Messages, "key %q is absent or different, and its earlier put has an unknown outcome\n", result.pair.key)
	}
}
