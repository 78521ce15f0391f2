package edge

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/edge/keycache"
	"github.com/corvane/certkv/internal/transport"
)

// getItem is that of Server, and waits for the memory of the value.
func (c *call) getItem(key string, maxAge time.Duration) (item *keycache.Item, origin source, err error) {
	err = c.memory.runRead(c.ctx, func() (err error) {
		request := getRequest{c.session, key, maxAge, &c.memory, download{addMemory: c.memory.add}}
		item, origin, err = c.server.getItem(c.ctx, &request)
		return err
	})
	return item, origin, err
}

// sendRead sends a read that the cache has no part in, and waits for the memory of its response.
func (c *call) sendRead(request *transport.Request) (response *transport.Response, err error) {
	err = c.memory.runRead(c.ctx, func() (err error) {
		attempt := *request
		attempt.Header = slices.Clone(request.Header)
		attempt.IsIdempotent, attempt.ReserveMemory = true, (&download{addMemory: c.memory.add}).reserveMemory
		response, err = c.session.send(c.ctx, &attempt)
		return err
	})
	return response, err
}
