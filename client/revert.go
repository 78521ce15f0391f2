package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentReverts = 512

// RevertAction is what a revert does with a key.
type RevertAction string

// The values of RevertAction.
const (
	RevertRestore RevertAction = "restore"
	RevertDelete  RevertAction = "delete"
	// RevertConflict leaves a key that another writer has changed during the revert.
	RevertConflict RevertAction = "conflict"
)

// RevertOptions modify a revert.
type RevertOptions struct {
	// IsDryRun only reports the actions.
	IsDryRun bool
	// OnAction, unless nil, follows each action. Its calls do not overlap.
	OnAction func(key string, action RevertAction)
}

// RevertResult counts the actions of a revert.
type RevertResult struct {
	RestoredCount int64 `json:"restored_count"`
	DeletedCount  int64 `json:"deleted_count"`
	ConflictCount int64 `json:"conflict_count"`
}

// keyDifference has a key's entries at the revert's time and now. At most one is nil.
type keyDifference struct {
	key           string
	past, current *Entry
}

type revert struct {
	client  *Client
	prefix  string
	asOf    time.Time
	options RevertOptions

	mutex  sync.Mutex
	result RevertResult
}

// Revert makes the keys with prefix what they were at asOf, by conditional writes that keep absolute expiries. It changes
// nothing unless the history covers all of them. It is not atomic: after an error or a conflict, repeat it.
func (c *Client) Revert(ctx context.Context, prefix string, asOf time.Time, options RevertOptions) (RevertResult, error) {
	if asOf.IsZero() {
		return RevertResult{}, errZeroTime
	}
	r := &revert{client: c, prefix: prefix, asOf: asOf, options: options}
	var hasDeletes, hasRestores bool
	for difference, err := range r.listDifferences(ctx) {
		if err != nil {
			return r.result, err
		}
		hasDeletes, hasRestores = hasDeletes || difference.past == nil, hasRestores || difference.past != nil
		if options.IsDryRun {
			r.recordAction(difference.key, difference.predictAction())
		}
	}
	var err error
	if hasDeletes && !options.IsDryRun { // They come first, because they free quota.
		err = r.applyDifferences(ctx, false)
	}
	if hasRestores && !options.IsDryRun && err == nil {
		err = r.applyDifferences(ctx, true)
	}
	return r.result, err
}

// predictAction returns "" for none. It judges an expiry by this machine's clock.
func (d keyDifference) predictAction() RevertAction {
	switch {
	case d.past != nil && (d.past.ExpiresAt == 0 || d.past.GetExpiryTime().After(time.Now())):
		return RevertRestore
	case d.current != nil:
		return RevertDelete
	}
	return ""
}

func haveEqualContent(a, b *Entry) bool {
	return a.Hash == b.Hash && a.ExpiresAt == b.ExpiresAt && a.ContentType == b.ContentType && bytes.Equal(a.Metadata, b.Metadata)
}

// listDifferences merges the two lists of the prefix.
func (r *revert) listDifferences(ctx context.Context) iter.Seq2[keyDifference, error] {
	return func(yield func(keyDifference, error) bool) {
		pullPast, stopPast := iter.Pull2(r.client.List(ctx, ListOptions{Prefix: r.prefix, AsOf: r.asOf}))
		defer stopPast()
		pullCurrent, stopCurrent := iter.Pull2(r.client.List(ctx, ListOptions{Prefix: r.prefix}))
		defer stopCurrent()
		var err error
		takeEntry := func(pull func() (Entry, error, bool)) *Entry {
			entry, listErr, ok := pull()
			if err = cmp.Or(err, listErr); !ok {
				return nil
			}
			return &entry
		}
		for past, current := takeEntry(pullPast), takeEntry(pullCurrent); err == nil && (past != nil || current != nil); {
			var next keyDifference
			isPastNext, isCurrentNext := current == nil || past != nil && past.Key <= current.Key, past == nil || current != nil && current.Key <= past.Key
			if isPastNext {
				next.key, next.past = past.Key, past
				past = takeEntry(pullPast)
			}
			if isCurrentNext {
				next.key, next.current = current.Key, current
				current = takeEntry(pullCurrent)
			}
			if (!isPastNext || !isCurrentNext || !haveEqualContent(next.past, next.current)) && !yield(next, nil) {
				return
			}
		}
		if err != nil {
			yield(keyDifference{}, err)
		}
	}
}

// applyDifferences changes either the keys that existed at the revert's time, or the others. After a failure it lets
// the started writes end, so that their outcomes are known.
func (r *revert) applyDifferences(ctx context.Context, hasExisted bool) error {
	writes, listContext := errgroup.WithContext(ctx)
	writes.SetLimit(maxConcurrentReverts)
	if usage, err := r.client.GetUsage(ctx); err == nil && usage.RequestsPerSecond > 0 {
		writes.SetLimit(int(min(usage.RequestsPerSecond, maxConcurrentReverts)))
	}
	for difference, err := range r.listDifferences(listContext) {
		if err = cmp.Or(err, listContext.Err()); err != nil {
			return cmp.Or(writes.Wait(), err)
		}
		if hasExisted == (difference.past != nil) {
			writes.Go(func() error { return r.revertKey(ctx, difference) })
		}
	}
	return writes.Wait()
}

func (r *revert) revertKey(ctx context.Context, difference keyDifference) error {
	action, err := r.writeKey(ctx, difference)
	if errors.Is(err, ErrPreconditionFailed) {
		action = RevertConflict
	} else if err != nil {
		return fmt.Errorf("%s key %.100q: %w", action, difference.key, err)
	}
	r.recordAction(difference.key, action)
	return nil
}

// writeKey lets the cluster's clock decide whether the past value has expired since.
func (r *revert) writeKey(ctx context.Context, difference keyDifference) (RevertAction, error) {
	var version *uint64
	if difference.current != nil {
		version = &difference.current.Version
	}
	if difference.past != nil {
		options := &PutOptions{ExpiresAt: difference.past.ExpiresAt, IfVersion: version, IfAbsent: version == nil}
		_, err := r.client.CopyAsOf(ctx, difference.key, r.asOf, difference.key, options)
		if failure, ok := errors.AsType[*Error](err); !ok || failure.Code != "expires_at_invalid" {
			return RevertRestore, err
		}
	}
	if version == nil {
		return "", nil
	}
	return RevertDelete, r.client.Delete(ctx, difference.key, &DeleteOptions{IfVersion: version})
}

func (r *revert) recordAction(key string, action RevertAction) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch action {
	case RevertRestore:
		r.result.RestoredCount++
	case RevertDelete:
		r.result.DeletedCount++
	case RevertConflict:
		r.result.ConflictCount++
	default:
		return
	}
	if r.options.OnAction != nil {
		r.options.OnAction(key, action)
	}
}
