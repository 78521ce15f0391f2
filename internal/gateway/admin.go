package gateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	adminSeedSize    = 32
	verifyTimeout    = 3 * time.Second
	reconcileTarget  = "/v1/admin/reconcile"
	reconcileTimeout = 24 * time.Hour
)

// CallAdmin forwards a request of the admin API to the root leader. No attempt of a change starts later than
// answerTimeout after arrivalTime.
func (g *Gateway) CallAdmin(request *wire.AdminRequest, arrivalTime time.Time) (*wire.AdminResponse, error) {
	// The root group derives new ids and tokens from the seed, which makes every request repeatable.
	request.Seed = make([]byte, adminSeedSize)
	rand.Read(request.Seed)
	call, deadline, mayHaveApplied := g.Router.NewAdminCall(), time.Now().Add(answerTimeout), false
	if request.Method != http.MethodGet {
		var err error
		if deadline, err = getWriteDeadline(arrivalTime); err != nil {
			return nil, err
		}
	}
	for {
		attemptDeadline := deadline
		if request.Target == reconcileTarget {
			attemptDeadline = time.Now().Add(reconcileTimeout)
		}
		response, err := call.Attempt(request, attemptDeadline)
		if err == nil {
			return response, nil
		}
		if rpc.Classify(err).Code == rpc.CodeUnknown {
			mayHaveApplied = request.Method != http.MethodGet
			if request.Target == reconcileTarget {
				deadline = time.Now().Add(answerTimeout) // the next leader continues the pass
			}
		}
		time.Sleep(routing.RetryDelay)
		if !time.Now().Before(deadline) {
			return nil, newWriteFailure(mayHaveApplied, fmt.Errorf("the root group did not answer: %w", err))
		}
	}
}

// Locate returns the hash of the key's value, and the nodes that re-hashed their copy for this call.
func (o *Operation) Locate(key []byte) (body.Hash, []*wire.Node, error) {
	head, err := o.GetHead(key)
	if err != nil {
		return body.Hash{}, nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), verifyTimeout)
	defer cancel()
	current := o.gateway.Maps.Get()
	sources := o.gateway.listSources(current, head)
	slices.Sort(sources)
	holders := make([]*wire.Node, len(sources))
	var calls sync.WaitGroup
	for index, nodeID := range sources {
		calls.Go(func() {
			response, err := wire.VerifyBody.Call(ctx, o.gateway.Client, current.GetTarget(nodeID), &wire.VerifyBodyRequest{Hash: head.Hash})
			if err == nil && response.IsIntact {
				holders[index] = current.Nodes[nodeID]
			}
		})
	}
	calls.Wait()
	return body.Hash(head.Hash), slices.DeleteFunc(holders, func(node *wire.Node) bool { return node == nil }), nil
}

// GetNodeDiagnostics returns the metrics or a profile of a control or storage node, or of this gateway if name is empty.
func (g *Gateway) GetNodeDiagnostics(ctx context.Context, name, target string) (*wire.DiagnosticsResponse, error) {
	if name == "" || name == g.Identity.Name {
		return g.GetDiagnostics(ctx, target)
	}
	current := g.Maps.Get()
	for _, node := range current.Nodes {
		if node.Name == name && node.Role != wire.Role_ROLE_GATEWAY {
			return wire.GetDiagnostics.Call(ctx, g.Client, current.GetTarget(node.Id), &wire.DiagnosticsRequest{Target: target})
		}
	}
	return nil, Errorf(http.StatusNotFound, "node_not_found", "node %q is not a control or storage node of this cluster", name)
}
