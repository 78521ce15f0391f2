package transport

import (
	"context"
	"errors"
	"net/http"
	"syscall"

	"github.com/corvane/certkv/internal/platform/pace"
)

// probeGateway calls onProgress until ctx ends or the gateway falls silent. A refused connection counts as an answer,
// because a gateway that is stopping still finishes its requests.
func (t *Transport) probeGateway(ctx context.Context, baseURL string, onProgress func()) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, baseURL+"/healthz", http.NoBody)
	for err == nil && pace.Sleep(ctx, t.config.StallTimeout/5) {
		if response, err := t.connections.RoundTrip(request); err == nil {
			_ = response.Body.Close() // It is empty.
			onProgress()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			onProgress()
		}
	}
}
