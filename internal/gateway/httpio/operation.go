// Package httpio holds the HTTP handling that the gateway's APIs share: parameters, conditions and response encoding.
package httpio

import (
	"io"
	"net/http"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

// StartAdmission starts to admit operation at the fixed cost of its request. key is nil unless the request is for one key.
func StartAdmission(exchange *httpserver.Exchange, operation *gateway.Operation, tenant clustermap.Account, key []byte) error {
	exchange.SetTenantID(tenant.ID)
	if len(exchange.GetField(affinity.RequestHeader)) > 0 {
		if preferred, ok := operation.FindAffinity(tenant); ok {
			exchange.AddField(affinity.ResponseHeader, []byte(preferred.String()))
		}
	}
	if exchange.IsGet() || exchange.IsHead() {
		return operation.StartAdmission(tenant, key, admission.ReadCost)
	}
	_, size := exchange.GetBody()
	return operation.StartAdmission(tenant, key, admission.GetWriteCost(size))
}

// RecordOutcome follows the setting of the response to a tenant's request.
func RecordOutcome(exchange *httpserver.Exchange, operation *gateway.Operation, kind inflight.RequestKind, failure error) {
	if exchange.IsTimingRequested {
		exchange.SetField("Server-Timing", operation.FormatTiming())
	}
	outcome := inflight.Outcome{Kind: kind, Status: exchange.GetStatus()}
	// This gateway may be the one that is cut off. A proxy that selects a gateway per connection would send it each retry.
	if outcome.Status == http.StatusServiceUnavailable && failure != nil {
		code := apierror.Classify(operation.AttributeToTimeout(failure)).Code
		exchange.ShouldReconnect = code == "unavailable" || code == "body_unavailable"
	}
	outcome.ReceivedBytes, outcome.SentBytes = exchange.GetBodySizes()
	requestID, traceParent := exchange.GetTrace()
	operation.RecordOutcome(outcome, requestID, traceParent, failure)
}

// ReadBody returns a small request body.
func ReadBody(exchange *httpserver.Exchange, maxBytes int) ([]byte, error) {
	source, _ := exchange.GetBody()
	content, err := io.ReadAll(io.LimitReader(source, int64(maxBytes)+1))
	switch {
	case len(content) > maxBytes:
		return nil, apierror.Errorf(apierror.KindTooLarge, "body_too_large", "the request body exceeds the limit of %d bytes", maxBytes)
	case err != nil:
		return nil, inflight.NewUploadError(len(content), err)
	}
	return content, nil
}
