package admin

import (
	"context"
	"net/http"
	"time"
)

// ConfirmTimeRequest is the body of POST /groups/confirm-time.
type ConfirmTimeRequest struct {
	Time time.Time `json:"time"`
}

// ConfirmTime makes a pending step of the control nodes' clocks take effect at once, which expires the keys before it.
// A group refuses unless its median clock is within a minute of now, which should come from an independent source.
func (c *Client) ConfirmTime(ctx context.Context, now time.Time) error {
	return c.send(ctx, route{method: http.MethodPost, path: "/groups/confirm-time"}, ConfirmTimeRequest{now}, nil)
}
