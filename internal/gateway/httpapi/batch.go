package httpapi

import (
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

var errValueNotBatched = apierror.Errorf(apierror.KindNotBatchable, "value_not_batched",
	"the value exceeds the %d bytes that a batch carries; get it with a request of its own", batch.MaxValueBytes)

// serveBatch only receives the frames. The server then passes each of them to ServeRequest.
func serveBatch(ctx *httpserver.Exchange, operation *gateway.Operation) {
	frames, err := receiveBatch(ctx, operation)
	var grant clustermap.Grant
	if err == nil { // The token may have been revoked during a slow upload.
		grant, err = authenticateTenant(ctx, operation)
	}
	if err != nil {
		writeError(ctx, err)
		httpio.RecordOutcome(ctx, operation, inflight.KindWrite, err)
		return
	}
	ctx.SetBatch(frames, operation.ShareGrant(grant))
}

func receiveBatch(ctx *httpserver.Exchange, operation *gateway.Operation) ([]batch.Frame, error) {
	grant, err := authenticateTenant(ctx, operation)
	if err != nil {
		return nil, err
	}
	if _, err := batchRoute.CheckRequest(ctx); err != nil {
		return nil, err
	}
	ctx.SetTenantID(grant.Tenant.ID)
	source, size := ctx.GetBody()
	return operation.ReceiveBatch(grant.Tenant, source, size)
}
