package writepath

import (
	"cmp"
	"sync/atomic"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

// Delete removes the key. An absent key is a success.
func (w *Writer) Delete(key []byte, options Options) error {
	pending := newPendingWrite()
	pending.mutation.Kind = &wire.Mutation_Delete{Delete: &wire.Delete{}}
	if err := w.prepareWrite(pending, inflight.ActionDelete, key, &Attributes{}, options); err != nil {
		return err
	}
	_, err := w.commitWrite(pending)
	if err == nil {
		w.service.cache.RecordCurrentBody(pending.mutation.Key, body.Hash{}, 0)
	}
	return err
}

// KeyVersion names one version of a key.
type KeyVersion struct {
	Key     string `json:"key"`
	Version uint64 `json:"version,string"`
}

// DeletePage deletes the versions that one page of query lists, and returns the cursor of the next page.
func (w *Writer) DeletePage(query readpath.ListQuery) (deletedCount int64, cursor string, err error) {
	if err := w.request.AuthorizePrefix(inflight.ActionDelete, query.Prefix); err != nil {
		return 0, "", err
	}
	var versions []KeyVersion
	cursor, err = w.reader.List(query, func(entry wire.ListEntry) {
		versions = append(versions, KeyVersion{string(entry.GetKey()), entry.GetVersion()})
	})
	if err == nil {
		deletedCount, err = w.DeleteVersions(versions)
	}
	return deletedCount, cursor, err
}

// DeleteVersions deletes each key that still has its version, not atomically. A version never recurs, so a repeated
// or delayed request cannot delete a later put.
func (w *Writer) DeleteVersions(versions []KeyVersion) (int64, error) {
	if len(versions) > limits.MaxListLimit {
		return 0, apierror.Invalidf("too_many_keys", "delete has %d entries; the limit is %d", len(versions), limits.MaxListLimit)
	}
	for _, entry := range versions {
		key := []byte(entry.Key)
		if err := cmp.Or(w.request.Authorize(inflight.ActionDelete, key), limits.ValidateKey(key)); err != nil {
			return 0, err
		} else if entry.Version == 0 {
			return 0, apierror.Invalidf("version_invalid", "key %.100q has no version; expected the one from a list", entry.Key)
		}
	}
	if err := w.request.ConfirmValidity(); err != nil || len(versions) == 0 {
		return 0, err
	}
	w.request.ChargeBulkKeys(len(versions))
	var deletedCount atomic.Int64
	err := w.runWorkers(inflight.StageIndex, len(versions), func(worker Writer, index int) error {
		worker.paceBulkWrite(&BulkWrite{IsDelete: true})
		condition := &wire.Condition{MatchVersions: []uint64{versions[index].Version}}
		err := worker.Delete([]byte(versions[index].Key), Options{Condition: condition})
		if err == nil {
			deletedCount.Add(1)
		} else if apierror.Classify(err).Code == "precondition_failed" {
			return nil
		}
		return err
	})
	if err != nil {
		return 0, apierror.NewWriteFailure(true, err)
	}
	return deletedCount.Load(), nil
}
