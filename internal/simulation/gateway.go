package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	nodebase "github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/streamserver"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// gatewayProcess steps the event loop of a production gateway, and is its rpc.Transport.
type gatewayProcess struct {
	*process
	core *gateway.Gateway
	// stepTime is that of the earliest scheduled step, or zero.
	stepTime time.Time
	// callFailers each end one call with an error, unless it has ended.
	callFailers []func(error)
	// receiptTimes has the latest arrival of each signature.
	receiptTimes map[string]time.Duration
	streamServer *streamserver.Server
	streams      []*clientStream // including the closed ones
}

func startGateway(p *process) {
	g := &gatewayProcess{process: p, receiptTimes: map[string]time.Duration{}}
	p.gateway, p.gateways = g, append(p.gateways, g)
	router := routing.NewRouter(rpc.NewClientWithTransport(g), p.maps, nil)
	router.DrawIndex = p.random.IntN
	base := &nodebase.Base{
		Config: nodebase.Config{Logger: p.logger}, Identity: credentials.Identity{NodeID: p.node.id, Domain: p.node.domain},
		Maps: p.maps, Client: router.Client, Router: router, Registry: prometheus.NewRegistry(),
		Loop: eventloop.NewStepped(), SimulateTicks: g.startTicks,
	}
	var err error
	g.core, err = gateway.Start(base, gateway.Options{CacheBytes: pickElement(p.world, []int64{1, 1, 64 << 20})})
	requireNoError(err)
	g.streamServer = streamserver.New(base.Loop, g.takeStreamedRequest)
	var onDelivered func()
	buildRequest := func() *wire.HeartbeatRequest {
		request := &wire.HeartbeatRequest{}
		onDelivered = g.core.ReportDamage(request)
		slices.Sort(request.DamagedPrefixes)
		return request
	}
	p.startCoroutine(func() { p.keepRegistered(buildRequest, func() { onDelivered() }) })
}

func (g *gatewayProcess) startTicks(interval time.Duration, tick func()) {
	g.startCoroutine(func() {
		for g.Sleep(context.Background(), interval) {
			g.deliverInput(tick)
		}
	})
}

// synchronizeClock advances the synctest bubble's clock, which the gateway reads, to the virtual time.
func (w *world) synchronizeClock() { time.Sleep(time.Until(w.Now())) }

// deliverInput calls into the gateway. Its loop runs a little later, so that batches form.
func (g *gatewayProcess) deliverInput(deliver func()) {
	g.synchronizeClock()
	deliver()
	g.scheduleStep(g.Now().Add(g.drawDuration(healthyDelay)))
}

func (g *gatewayProcess) scheduleStep(stepTime time.Time) {
	if stepTime.IsZero() || g.stepTime.After(g.Now()) && !stepTime.Before(g.stepTime) {
		return
	}
	g.stepTime = stepTime
	g.schedule(max(stepTime.Sub(g.Now()), 0), func() {
		if g.stepTime.Equal(stepTime) {
			g.stepTime = time.Time{}
			g.synchronizeClock()
			g.scheduleStep(g.core.Loop.Step())
		}
	})
}

// drainTasks ends the tasks of a crashed gateway after the run, because no goroutine may outlive the bubble.
func (g *gatewayProcess) drainTasks() {
	g.closeStreams()
	for _, failCall := range g.callFailers {
		failCall(errCallerCrashed)
	}
	for next := g.core.Loop.Step(); !next.IsZero(); next = g.core.Loop.Step() {
		time.Sleep(time.Until(next))
	}
	g.core.Loop.Close()
}

// requestInput implements inflight.Input.
type requestInput struct{ arrivalTime time.Time }

func (requestInput) IsDisconnected(eventloop.Waker) bool { return false }
func (requestInput) IsBatched() bool                     { return false }
func (i requestInput) GetArrivalTime() time.Time         { return i.arrivalTime }

// acceptRequest takes the place of the HTTP layers. The request waits in the socket while the process is paused.
func (g *gatewayProcess) acceptRequest(tenantID uint64, serve func(*gateway.Operation)) {
	input := requestInput{g.Now()}
	runTask := func(task *eventloop.Task) { requireNoError(g.runRequest(task, input, tenantID, serve)) }
	g.schedule(0, func() { g.deliverInput(func() { g.core.Loop.Go(runTask) }) })
}

// runRequest returns the error of the admission, after which it does not call serve.
func (g *gatewayProcess) runRequest(task *eventloop.Task, input inflight.Input, tenantID uint64, serve func(*gateway.Operation)) error {
	request := g.core.Begin(task, input, time.Now())
	defer request.Close()
	grant := clustermap.Grant{Tenant: clustermap.Account{ID: tenantID}}
	_, _ = request.AcceptGrant(request.ShareGrant(grant)) // An expired request goes on, so that the core must refuse it.
	if err := request.Admit(grant.Tenant, nil, 1); err != nil {
		return err
	}
	serve(request)
	return nil
}

// presumeLeader sometimes directs the gateway to any node that believes that it leads the group of key, because among
// many gateways some would still call a deposed leader.
func (g *gatewayProcess) presumeLeader(key []byte) {
	groupID, router := g.maps.Get().FindIndexGroup(key), g.core.Router
	if n := g.findLeader(groupID); n != nil && n.id != router.GetLeader(groupID).NodeID && g.drawChance(0.3) {
		router.ReportFailure(groupID, router.GetLeader(groupID), &rpc.Error{LeaderNodeID: n.id})
	}
}
