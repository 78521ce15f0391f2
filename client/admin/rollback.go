package admin

import "context"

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
