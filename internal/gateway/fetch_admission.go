package gateway

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/bodycache"
)

// loadAdmittedValue is loadValue within the fetch window, which covers what is fetched before the response begins.
func (o *Operation) loadAdmittedValue(head *wire.Head, selected body.Range) (Value, error) {
	scheduler, size := o.gateway.scheduler, min(int(head.Size), max(selected.Len(), maxUnstreamedBytes), maxWindowBytes)
	if size <= admission.MaxUnreservedBytes {
		return o.loadValue(head, selected)
	}
	lease, isAdmitted := scheduler.TryAdmitFetch(o.describeRequest(), size)
	if !isAdmitted && !o.isPieceCached(head, selected.Start) {
		var err error
		lease, err = scheduler.AdmitFetch(o.describeRequest(), size)
		if o.timing.endStage(stageQueue); err != nil {
			return Value{}, err
		}
	}
	defer lease.Release()
	startedAt := time.Now()
	value, err := o.loadValue(head, selected)
	if err == nil && (len(o.loaded) > 0 || value.Download != nil && value.Download.window[0].loaded != nil) {
		scheduler.RecordFetch(size, time.Since(startedAt))
	}
	return value, err
}

func (o *Operation) isPieceCached(head *wire.Head, offset int) bool {
	size := int(head.Size)
	_, isCached := o.gateway.cache.Get(bodycache.Key{Hash: o.getCacheKey(body.Hash(head.Hash)), Size: size, Range: bodycache.FindPiece(size, offset)})
	return isCached
}
