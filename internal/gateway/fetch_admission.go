package gateway

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// loadAdmittedValue is loadValue within the fetch window, which covers what is fetched before the response begins.
func (o *Operation) loadAdmittedValue(head *wire.Head, selected body.Range) (Value, error) {
	scheduler, size := o.gateway.scheduler, min(int(head.Size), max(selected.Len(), maxUnstreamedBytes), maxWindowBytes)
	if size <= admission.MaxUnreservedBytes {
		return o.loadValue(head, selected)
	}
	lease, err := o.admitFetch(head, selected.Start, size)
	if err != nil {
		return Value{}, err
	}
	defer lease.Release()
	startedAt := time.Now()
	value, err := o.loadValue(head, selected)
	if err == nil && lease.GetSize() > 0 && (len(o.loaded) > 0 || value.Download != nil && value.Download.window[0].loaded != nil) {
		scheduler.RecordFetch(size, time.Since(startedAt))
	}
	return value, err
}

// admitFetch returns an empty lease to a get that adds no bytes to the backlog: its first piece is cached or being
// fetched, or every node that could send it is down.
func (o *Operation) admitFetch(head *wire.Head, offset, size int) (fairshare.Lease, error) {
	g := o.gateway
	key := bodycache.Key{Hash: o.getCacheKey(body.Hash(head.Hash)), Size: int(head.Size), Range: bodycache.FindPiece(int(head.Size), offset)}
	isExempt := func() bool { return g.loads.hasBody(key) || !hasRunningSource(g.Maps.Get(), head) }
	if isExempt() {
		return fairshare.Lease{}, nil
	}
	if lease, ok := g.scheduler.TryAdmitFetch(o.describeRequest(), size); ok {
		return lease, nil
	}
	if _, isCached := g.cache.Get(key); isCached {
		return fairshare.Lease{}, nil
	}
	defer o.timing.endStage(stageQueue)
	return g.scheduler.AdmitFetch(o.describeRequest(), size, isExempt)
}

func hasRunningSource(current *clustermap.Map, head *wire.Head) bool {
	group := current.FindPlacementGroup(body.Hash(head.Hash))
	return slices.ContainsFunc(group.GetMembers(), current.IsUp) || slices.ContainsFunc(group.GetPreviousMembers(), current.IsUp)
}

func (c *loadedBodies) hasBody(key bodycache.Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.loaded[key] != nil
}
