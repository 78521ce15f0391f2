package edge

import (
	"cmp"
	"crypto/rand"
	"net/http"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/encoding/atomicjson"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/transport"
)

const (
	idempotencyKeyHeader = "Idempotency-Key"
	contentHashHeader    = "X-Content-Hash"
)

// sendWrite sends the call's body with request, which takes effect at most once. key is empty for a write of many keys.
// A caller's own idempotency key and deadline are kept, so that it can repeat the write through any host.
func (c *call) sendWrite(key string, request *transport.Request) (response *transport.Response, err error) {
	session, header := c.session, &request.Header
	if err := limits.ValidateKeyText("key", []byte(key)); err != nil {
		return nil, err
	}
	session.hasWritten.Store(true)
	// Other tokens of the tenant may have cached the key. This read also fetches the deadline, so it adds no round trip.
	if session.tenantID.Load() == 0 {
		if err := c.server.confirmToken(c.ctx, session, cmp.Or(key, "-")); err != nil {
			return nil, err
		}
		c.memory.shareID = session.getShareID()
	}
	if request.Body, err = c.readBody(); err != nil {
		return nil, err
	}
	if request.Method == http.MethodPut && !header.Has(contentHashHeader) {
		header.Set(contentHashHeader, body.Sum(request.Body).String())
	}
	// A delete by prefix lists again in each attempt, and takes neither header.
	request.IsIdempotent = key != "" || request.Method != http.MethodDelete
	if request.IsIdempotent {
		request.UsesDeadlines = !header.Has(httpio.DeadlineHeader)
		if !header.Has(idempotencyKeyHeader) {
			header.Set(idempotencyKeyHeader, attribute.SingleCallKeyPrefix+rand.Text())
		}
	}
	for _, written := range listWrittenKeys(key, request) {
		defer c.server.invalidateKey(session.getCacheKey(written))
	}
	return session.send(c.ctx, request)
}

// listWrittenKeys returns an empty key if the request may write any. A gateway of a later release may accept an atomic
// write that this process cannot decode.
func listWrittenKeys(key string, request *transport.Request) []string {
	if request.Target == atomicjson.Path {
		if write, err := atomicjson.Decode(request.Body); err == nil {
			return write.ListWrittenKeys()
		}
	}
	return []string{key}
}
