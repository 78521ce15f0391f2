package admin

import (
	"context"
	"net/http"
)

// AcceptRollbackRequest is the body of POST /groups/accept-rollback. Without Confirm it changes nothing.
type AcceptRollbackRequest struct {
	Confirm bool `json:"confirm"`
}

// AcceptRollbackResponse answers POST /groups/accept-rollback.
type AcceptRollbackResponse struct {
	Rollbacks []string `json:"rollbacks"` // the evidence, per group
	Warning   string   `json:"warning"`   // what is lost
	IsApplied bool     `json:"is_applied"`
}

// AcceptRollback continues from a control layer that has lost committed changes on all voters of a group.
// Without request.Confirm it only reports the evidence. Without evidence it changes nothing.
func (c *Client) AcceptRollback(ctx context.Context, request AcceptRollbackRequest) (*AcceptRollbackResponse, error) {
	return post[AcceptRollbackResponse](ctx, c, "/groups/accept-rollback", request)
}

// SkipWitnesses lets restarted control nodes serve although the storage nodes that witness their last writes are silent.
// If all voters of a group were restored from old disks, the loss of those writes then goes unnoticed until the witnesses return.
func (c *Client) SkipWitnesses(ctx context.Context) error {
	return c.send(ctx, route{method: http.MethodPost, path: "/groups/skip-witnesses"}, nil, nil)
}
