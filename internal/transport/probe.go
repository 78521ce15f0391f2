package transport

import (
	"context"
	"errors"
	"net/http"
	"syscall"

	"github.com/corvane/certkv/internal/encoding/progress"
	"github.com/corvane/certkv/internal/platform/pace"
)

// probeGateway calls onProgress until ctx ends or the gateway falls silent. A refused connection counts as an answer,
// because a gateway that is stopping still finishes its requests. Behind a proxy the answer may be from another gateway,
// so it does not count if gateways report their progress themselves.
func (t *Transport) probeGateway(ctx context.Context, baseURL string, onProgress func()) {
	for pace.Sleep(ctx, t.config.StallTimeout/5) {
		if reportsProgress, err := t.sendProbe(ctx, baseURL); err == nil && !reportsProgress || errors.Is(err, syscall.ECONNREFUSED) {
			onProgress()
		}
	}
}

func (t *Transport) sendProbe(ctx context.Context, baseURL string) (reportsProgress bool, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, baseURL+"/healthz", http.NoBody)
	if err != nil {
		return false, err
	}
	response, err := t.connections.RoundTrip(request)
	if err != nil {
		return false, err
	}
	return response.Header.Get(progress.Header) != "", response.Body.Close()
}

// checkResponsive keeps a write that cannot be repeated from a silent gateway, if the client has another.
func (t *Transport) checkResponsive(ctx context.Context, baseURL string, request *Request) error {
	if request.IsIdempotent || !request.isWrite() || len(t.endpoints) == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, t.config.StallTimeout)
	defer cancel()
	_, err := t.sendProbe(ctx, baseURL)
	return err
}
