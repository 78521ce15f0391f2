package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/storageclient"
)

const (
	adminSeedSize   = 32
	reconcileTarget = "/v1/admin/reconcile"
	moveTarget      = "/v1/admin/ranges/move"
)

// workTimeouts has the admin requests whose duration grows with the data.
var workTimeouts = map[string]time.Duration{reconcileTarget: 24 * time.Hour, moveTarget: 24 * time.Hour}

// isResumable reports whether a request gets a new deadline whenever its work is interrupted, as by a change of the
// root leader. That is only for work which the cluster also starts by itself. The leader lets no restart undo a later move.
func isResumable(request *wire.AdminRequest) bool {
	var move admin.MoveRangeRequest
	return request.Target == reconcileTarget || request.Target == moveTarget && json.Unmarshal(request.Body, &move) == nil && !move.AcceptLoss
}

// CallAdmin forwards a request of the admin API to the root leader. No attempt of a change starts after the deadline.
func (o *Operation) CallAdmin(request *wire.AdminRequest) (*wire.AdminResponse, error) {
	if err := o.ConfirmValidity(); err != nil {
		return nil, err
	}
	o.Task.Detach()
	// The root group derives new ids and tokens from the seed, which makes every request repeatable.
	request.Seed = make([]byte, adminSeedSize)
	rand.Read(request.Seed)
	call, deadline, mayHaveApplied := o.gateway.Router.NewAdminCall(), o.Deadline, false
	call.WorkTimeout, call.CheckChange, call.ArrivedAt = workTimeouts[request.Target], o.ConfirmAge, o.GetEarliestArrival()
	for {
		attemptDeadline := o.Deadline
		if request.IsRestart = !time.Now().Before(o.Deadline); request.IsRestart {
			attemptDeadline = deadline
		}
		response, err := call.Attempt(request, attemptDeadline)
		if err == nil {
			// The leader checks the token and its state before it looks for the result of an earlier attempt.
			if mayHaveApplied && response.Status >= http.StatusBadRequest && response.Status != http.StatusGatewayTimeout {
				return nil, apierror.NewWriteFailure(true, fmt.Errorf("an attempt had no reply, and the next got status %d: %s", response.Status, bytes.TrimSpace(response.Body)))
			}
			return response, nil
		}
		if rpc.Classify(err).Code == rpc.CodeUnknown {
			mayHaveApplied = request.Method != http.MethodGet
			if isResumable(request) {
				deadline = time.Now().Add(limits.AnswerTimeout)
			}
		}
		time.Sleep(routing.RetryDelay)
		isPaused := errors.Is(o.ConfirmNoPause(), inflight.ErrPaused)
		if isPaused && !mayHaveApplied {
			return nil, inflight.ErrPaused
		}
		if isPaused || !time.Now().Before(deadline) {
			return nil, apierror.NewWriteFailure(mayHaveApplied, fmt.Errorf("the root group did not answer: %w", err))
		}
	}
}

// Locate returns the hash of the key's value, and the verdicts of the nodes that may hold it.
func (o *Operation) Locate(key []byte, isFirstOnly bool) (body.Hash, storageclient.Holders, error) {
	o.LogAdminUse(inflight.KindRead)
	head, err := o.Reader.GetHead(key)
	if err != nil {
		return body.Hash{}, storageclient.Holders{}, err
	}
	o.Task.Detach()
	return body.Hash(head.Hash), o.gateway.storage.ListHolders(head, isFirstOnly), nil
}

// GetNodeDiagnostics returns the metrics or a profile of a control or storage node, or of this gateway if name is empty.
func (g *Gateway) GetNodeDiagnostics(ctx context.Context, name, target string) (*wire.DiagnosticsResponse, error) {
	if name == "" || name == g.Identity.Name {
		return g.GetDiagnostics(ctx, target)
	}
	clusterMap := g.Maps.Get()
	for _, node := range clusterMap.Nodes {
		if node.Name == name && node.Role != wire.Role_ROLE_GATEWAY {
			return wire.GetDiagnostics.Call(ctx, g.Client, clusterMap.GetTarget(node.Id), &wire.DiagnosticsRequest{Target: target})
		}
	}
	return nil, apierror.Errorf(apierror.KindNotFound, "node_not_found", "node %q is not a control or storage node of this cluster", name)
}
