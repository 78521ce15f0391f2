package workerskv

import "github.com/corvane/certkv/internal/gateway"

// getAttempt reads the header in which Cloudflare's SDKs count their retries.
func (r *request) getAttempt() gateway.ClientAttempt {
	switch string(r.Request.Header.Peek("X-Stainless-Retry-Count")) {
	case "":
		return gateway.AttemptUnmarked
	case "0":
		return gateway.AttemptFirst
	}
	return gateway.AttemptRetry
}
