package gateway

import (
	"sync/atomic"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// KeyVersion names one version of a key.
type KeyVersion struct {
	Key     string `json:"key"`
	Version uint64 `json:"version,string"`
}

// DeletePage deletes the versions that one page of query lists, and returns the cursor of the next page.
func (o *Operation) DeletePage(query ListQuery) (deletedCount int64, cursor string, err error) {
	var versions []KeyVersion
	cursor, err = o.List(query, func(entry wire.ListEntry) {
		versions = append(versions, KeyVersion{string(entry.GetKey()), entry.GetVersion()})
	})
	if err == nil {
		deletedCount, err = o.DeleteVersions(versions)
	}
	return deletedCount, cursor, err
}

// DeleteVersions deletes each key that still has its version, not atomically. A version never recurs, so a repeated
// or delayed request cannot delete a later put.
func (o *Operation) DeleteVersions(versions []KeyVersion) (int64, error) {
	if len(versions) > MaxListLimit {
		return 0, apierror.Invalidf("too_many_keys", "delete has %d entries; the limit is %d", len(versions), MaxListLimit)
	}
	for _, entry := range versions {
		if err := ValidateKey([]byte(entry.Key)); err != nil {
			return 0, err
		} else if entry.Version == 0 {
			return 0, apierror.Invalidf("version_invalid", "key %.100q has no version; expected the one from a list", entry.Key)
		}
	}
	if err := o.checkDeadline(); err != nil || len(versions) == 0 {
		return 0, err
	}
	o.chargeRequests(len(versions) - 1)
	var deletedCount atomic.Int64
	err := o.runConcurrently(stageIndex, len(versions), func(worker *Operation, index int) error {
		worker.paceBulkWrite(&BulkWrite{IsDelete: true})
		condition := &wire.Condition{MatchVersions: []uint64{versions[index].Version}}
		err := worker.Delete([]byte(versions[index].Key), WriteOptions{Condition: condition})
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
