package admin

import (
	"cmp"
	"fmt"
	"net/http"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

func (c *call) deriveRequestID(commandIndex int) uint64 {
	if commandIndex == 0 { // An earlier attempt may have used this id below feature level 2.
		return c.deriveID("request id")
	}
	return c.deriveID(fmt.Sprint("request id ", commandIndex))
}

// identifyCommand makes command take effect at most once. Every attempt must propose its commands in the same order.
func (c *call) identifyCommand(command *root.Command) {
	command.RequestId, command.DeadlineMs = c.deriveRequestID(c.commandCount), c.startClockMs+root.CommandTimeoutMs
	c.commandCount++
}

// findResult returns the result of the request's first command, from any attempt, or nil.
func (c *call) findResult() *root.RequestResult {
	return c.state.Results.FindByID(c.deriveRequestID(0))
}

// findChangedTenant returns the tenant that an earlier attempt changed, or nil. Its name may since be another's.
func (c *call) findChangedTenant() *wire.Tenant {
	if tenantID := c.findResult().GetTenantId(); tenantID != 0 {
		return c.getTenantOrPurged(tenantID)
	}
	return nil
}

func (c *call) getTenantOrPurged(tenantID uint64) *wire.Tenant {
	return cmp.Or(c.state.Tenants.FindByID(tenantID), &wire.Tenant{Id: tenantID, Name: c.PathValue("name"), State: wire.TenantState_TENANT_STATE_PURGED})
}

func (c *call) isMoveSuperseded() bool {
	result := c.findResult()
	return result != nil && c.state.Results.IsSuperseded(result)
}

// recordMove returns the span of the request's first attempt. It refuses a restart that could undo a later move.
func (c *call) recordMove(request api.MoveRangeRequest) (*wire.Span, error) {
	result, canRecord := c.findResult(), !request.AcceptLoss
	if result != nil && !c.isMoveSuperseded() {
		return result.Move.Span, nil
	}
	if result != nil || canRecord && c.isRestart {
		return nil, &httpError{http.StatusGatewayTimeout, "outcome_unknown", fmt.Sprintf(
			"the move to group %d was interrupted, and a restart could undo a later move of its keys; see `certkv range list`, and repeat it if necessary", request.GroupID)}
	}
	span, err := c.parseSpan(request)
	if err == nil && canRecord {
		err = c.propose(&root.Command{Kind: &root.Command_RecordMove{RecordMove: &root.RequestedMove{Span: span, GroupId: request.GroupID}}})
	}
	return span, err
}
