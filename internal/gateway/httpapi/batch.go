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
func serveBatch(exchange *httpserver.Exchange, operation *gateway.Operation) {
	frames, err := receiveBatch(exchange, operation)
	var grant clustermap.Grant
	if err == nil { // The token may have been revoked during a slow upload.
		grant, err = authenticateTenant(exchange, operation)
	}
	if err != nil {
		writeError(exchange, err)
		httpio.RecordOutcome(exchange, operation, inflight.KindWrite, err)
		return
	}
	exchange.SetBatch(frames, operation.ShareGrant(grant))
}

func receiveBatch(exchange *httpserver.Exchange, operation *gateway.Operation) ([]batch.Frame, error) {
	grant, err := authenticateTenant(exchange, operation)
	if err != nil {
		return nil, err
	}
	if _, err := batchRoute.CheckRequest(exchange); err != nil {
		return nil, err
	}
	exchange.SetTenantID(grant.Tenant.ID)
	source, size := exchange.GetBody()
	return operation.ReceiveBatch(grant.Tenant, source, size)
}
