package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/pipeline"
)

// listStoredKeys prepares an import that deletes. It refuses the two mistakes that would delete more than was meant.
func (r *importRun) listStoredKeys(ctx context.Context) error {
	prefix := r.options.Prefix
	if last, _ := utf8.DecodeLastRuneInString(prefix); unicode.IsLetter(last) || unicode.IsDigit(last) {
		return fmt.Errorf("prefix is %q; --delete expects one that ends with a separator, such as %q, because it would also delete %q", prefix, prefix+"/", prefix+"2/key")
	}
	if len(r.keyHashes) == 0 {
		return errors.New("the directory has no file, so --delete would delete every key of the prefix")
	}
	r.stored = map[string]client.Entry{}
	for entry, err := range r.tenant.List(ctx, client.ListOptions{Prefix: prefix}) {
		if err != nil {
			return err
		}
		r.stored[entry.Key] = entry
	}
	return nil
}

func (r *importRun) isUnchanged(next *pair, value []byte) bool {
	stored, exists := r.stored[next.key]
	return exists && next.matchesEntry(&stored, value)
}

// deleteSurplusKeys deletes the listed keys that the input lacks, unless a client has written them since.
func (r *importRun) deleteSurplusKeys(ctx context.Context) error {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(r.stored)), func(key string) bool {
		_, isInInput := slices.BinarySearch(r.sortedHashes, xxhash.Sum64String(key))
		return isInInput || !r.directory.coversKey(key)
	})
	bar := r.options.newProgressBar("deleting", int64(len(keys)))
	defer bar.Close()
	prepare := func(key string) pipeline.Job[bool] {
		return pipeline.Job[bool]{Run: func() (isDeleted bool, _ error) {
			err := r.window.SendRequest(ctx, 0, func() error {
				return r.tenant.Delete(ctx, key, &client.DeleteOptions{IfVersion: new(r.stored[key].Version)})
			})
			if err != nil && !errors.Is(err, client.ErrPreconditionFailed) {
				return false, fmt.Errorf("delete %.100q: %w", key, err)
			}
			return err == nil, nil
		}}
	}
	for isDeleted, err := range pipeline.MapInOrder(ctx, yieldAll(keys), r.options.Concurrency, prepare) {
		if err != nil {
			return err
		}
		if isDeleted {
			r.summary.DeletedCount++
		}
		_ = bar.Add(1)
	}
	return nil
}
