package gateway

import (
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

// EarlyPut is a put whose first attempt runs before its request's handler, so that no goroutine has to
// wait for it. See journal/small-puts.md.
type EarlyPut struct {
	// Upload is the value.
	Upload *Upload
	// ArrivalTime is when the request was read.
	ArrivalTime time.Time
	TenantID    uint64

	operation *Operation
	pending   *pendingWrite
}

// NewEarlyPut admits a put of upload, which is from NewUpload. It does not block, and returns nil for a put
// that is refused or has to wait: Operation.Put handles those. The caller passes the result to StartPut.
func (g *Gateway) NewEarlyPut(tenant clustermap.Account, key []byte, upload *Upload, attributes Attributes, options WriteOptions,
	arrivalTime, now time.Time,
) *EarlyPut {
	deadline, err := getWriteDeadline(arrivalTime)
	if err != nil || len(upload.Data) > maxUnreservedBytes || !g.tryChargeQuota(tenant, len(upload.Data)) {
		return nil
	}
	pending, err := g.newPut(tenant, key, upload, attributes, options, deadline)
	if err != nil || pending.clientDeadline.refusal == ErrDeadlineRequired || !g.routeWrite(pending) {
		return nil
	}
	operation, err := g.Begin(tenant, now)
	if err != nil {
		return nil
	}
	operation.upload, operation.deadline = upload, deadline
	return &EarlyPut{Upload: upload, ArrivalTime: now, TenantID: tenant.ID, operation: operation, pending: pending}
}

// StartPut makes the first attempt of put. onFinished is as for SendPrefetches, and then the request's
// handler must call prefetch.Put.Finish.
func (g *Gateway) StartPut(put *EarlyPut, prefetch *Prefetch, onFinished func([]*Prefetch)) {
	prefetch.Put, prefetch.onFinished, put.pending.prefetch = put, onFinished, prefetch
	g.startAttempt(put.pending)
}

// Finish returns what Operation.Put would. It waits only if the first attempt was not final.
func (p *EarlyPut) Finish() (*wire.WriteResult, error) {
	defer p.operation.Close()
	p.operation.beforeWaiting = p.pending.prefetch.BeforeWaiting
	return p.operation.finishPut(p.pending)
}
