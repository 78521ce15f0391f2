package admin

import (
	"cmp"
	"encoding/hex"
	"errors"
	"net/http"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
)

func addGroup(c *call) (int, any, error) {
	nodeIDs := scheduler.SelectVoters(c.state.Map)
	if nodeIDs == nil {
		return 0, nil, root.Refuse(root.ReasonConflict, "fewer than 3 domains have a control node that is up")
	}
	if err := c.propose(&root.Command{RequestId: c.deriveID("request id"), Kind: &root.Command_AddGroup{AddGroup: &root.SetVoters{NodeIds: nodeIDs}}}); err != nil {
		return 0, nil, err
	}
	added := c.state.Map.Groups[cmp.Or(c.findResult().GetAddedGroupId(), c.state.GetNewestGroupID())]
	return http.StatusCreated, c.describeGroup(added.Id, added.Voters), nil
}

func listRanges(c *call) (int, any, error) {
	var list api.RangeList
	for _, route := range c.state.Map.Routes {
		list.Ranges = append(list.Ranges, api.Range{Start: hex.EncodeToString(route.Start), GroupID: route.GroupId})
	}
	return http.StatusOK, list, nil
}

// ErrMoveFailed is the error of Leader.MoveRange that a gateway must not retry. A part of the span may have moved.
var ErrMoveFailed = errors.New("the range move failed")

func moveRange(c *call) (int, any, error) {
	var request api.MoveRangeRequest
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	if tenant := c.state.Tenants.FindByName(request.Tenant); request.GroupID == 0 && tenant.GetHasAtomicWrites() {
		request.GroupID = c.state.Map.FindIndexGroup(keyspan.ForTenant(tenant.Id).Start)
	}
	span, err := c.recordMove(request)
	if err != nil {
		return 0, nil, err
	}
	err = c.leader.MoveRange(c.Context(), span, request.GroupID, request.AcceptLoss, c.isMoveSuperseded)
	if errors.Is(err, ErrMoveFailed) {
		return 0, nil, &httpError{http.StatusGatewayTimeout, "outcome_unknown", err.Error()}
	}
	return http.StatusNoContent, nil, err
}

func (c *call) parseSpan(request api.MoveRangeRequest) (*wire.Span, error) {
	if request.Tenant == "" {
		start, startErr := hex.DecodeString(request.Start)
		end, endErr := hex.DecodeString(request.End)
		if cmp.Or(startErr, endErr) != nil {
			return nil, root.Refuse(root.ReasonInvalid, "start is %q and end is %q; without tenant, expected hexadecimal index keys", request.Start, request.End)
		}
		return &wire.Span{Start: start, End: end}, nil
	}
	tenant, err := c.findActiveTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	span := keyspan.ForTenant(tenant.Id)
	span.Start = append(span.Start, request.Start...)
	if request.End != "" {
		span.End = wire.AppendIndexKey(nil, tenant.Id, []byte(request.End))
	}
	return span, nil
}

func doublePlacementGroups(c *call) (int, any, error) {
	err := c.propose(&root.Command{RequestId: c.deriveID("request id"), Kind: &root.Command_DoublePlacementGroups{DoublePlacementGroups: &wire.Empty{}}})
	return http.StatusOK, c.leader.BuildStatus().PlacementGroups, err
}
