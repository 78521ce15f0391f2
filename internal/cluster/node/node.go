// Package node holds the parts that a process of any role needs: its identity, the map, connections and metrics.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/incarnation"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Config is common to all roles.
type Config struct {
	Credentials *credentials.Node
	// ListenAddress is host:port. A gateway serves HTTP on it.
	ListenAddress string
	// AdvertiseAddress is how other nodes reach this one. Empty means ListenAddress.
	AdvertiseAddress string
	// SourceIP is the address that outgoing connections use. Nil leaves the choice to the kernel.
	SourceIP net.IP
	// ControlAddresses replace those in Credentials if not empty.
	ControlAddresses []string
	// IsUnmountedAllowed skips the check of RunIfMounted, and makes the map forget the mount point.
	IsUnmountedAllowed bool
	// AllowedMoveAddress is an AdvertiseAddress that a control node may take together with nodes of other domains.
	// It names the address, so that a copied command line permits no other.
	AllowedMoveAddress string
	// IncarnationDirectory is where a control node saves its own and its peers' incarnations.
	IncarnationDirectory string
	Logger               *slog.Logger
}

// Base is the role-independent part of a running node.
type Base struct {
	Config
	Identity     credentials.Identity
	Incarnation  uint64
	Incarnations *incarnation.Registry
	Maps         *clustermap.Holder
	Client       *rpc.Client
	Router       *routing.Router
	Registry     *prometheus.Registry
	Loop         *eventloop.Loop
	// SimulateTicks, unless nil, replaces the timer of Repeat and disables Go, whose tasks wait in real time.
	// A simulation steps Loop, and itself delivers the map and the heartbeats.
	SimulateTicks func(interval time.Duration, tick func())

	server  atomic.Pointer[rpc.Server]
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mountPoint string
}

// Start checks that config has the credentials of role, and starts following the map.
func Start(config Config, role credentials.Role) (*Base, error) {
	identity := config.Credentials.Identity
	if identity.Role != role {
		return nil, fmt.Errorf("credentials of %s have role %s, expected %s", identity.Name, identity.Role, role)
	}
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = config.ListenAddress
	}
	host, _, err := net.SplitHostPort(config.AdvertiseAddress)
	if err != nil || role != credentials.RoleGateway && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return nil, fmt.Errorf("advertise address is %q; expected the host:port at which other nodes reach this one", config.AdvertiseAddress)
	}
	if len(config.ControlAddresses) == 0 {
		config.ControlAddresses = config.Credentials.ControlAddresses
	}
	base := &Base{Config: config, Identity: identity, Maps: clustermap.NewHolder()}
	if base.Loop, err = eventloop.New(); err != nil {
		return nil, err
	}
	base.Incarnations, err = incarnation.Open(incarnation.Options{
		Identity: identity, Address: config.AdvertiseAddress, DataDirectory: config.IncarnationDirectory, Maps: base.Maps,
		Probe: rpc.NewClient(base.Loop, config.Credentials, config.SourceIP, nil).Probe, Logger: config.Logger,
		IsMoveAllowed: config.AllowedMoveAddress == config.AdvertiseAddress,
	})
	if err != nil {
		base.Loop.Close()
		return nil, err
	}
	base.Incarnation = base.Incarnations.GetID()
	base.Client = rpc.NewClient(base.Loop, config.Credentials, config.SourceIP, base.Incarnations)
	base.Client.GetControlAddress = base.Incarnations.GetControlAddress
	base.Router = routing.NewRouter(base.Client, base.Maps, config.ControlAddresses)
	base.Router.NodeID = base.Identity.NodeID
	base.Registry = newRegistry(base)
	if base.Identity.Role == credentials.RoleStorage {
		base.Router.StorageNodeID = base.Identity.NodeID
	}
	base.Router.OnConflict = base.Incarnations.ReportConflict
	base.ctx, base.cancel = context.WithCancel(context.Background())
	if role == credentials.RoleGateway {
		base.Client.EnableRelays(base.ctx, base.Router.ListRelays)
	}
	base.Go(func(ctx context.Context) { base.Router.FollowMap(ctx, config.Logger) })
	base.Go(func(ctx context.Context) { base.Maps.Follow(ctx, base.reauthorizePeers) })
	base.Go(func(ctx context.Context) { base.Maps.Follow(ctx, base.checkFeatureLevel) })
	return base, nil
}

func (b *Base) reauthorizePeers(current *clustermap.Map) {
	b.Incarnations.ObserveMap(current)
	if server := b.server.Load(); server != nil {
		server.Reauthorize()
	}
}

// checkFeatureLevel ends a process that the root group would refuse to register.
func (b *Base) checkFeatureLevel(current *clustermap.Map) {
	if err := current.CheckFeatureLevel(release.GetVersion(), release.MaxFeatureLevel); err != nil {
		b.Incarnations.ReportConflict(err)
	}
}

// Go runs task in the background. Close cancels its context and waits for it.
func (b *Base) Go(task func(ctx context.Context)) {
	if b.SimulateTicks == nil {
		b.running.Go(func() { task(b.ctx) })
	}
}

// Repeat calls tick, which must not block, after each interval until Close.
func (b *Base) Repeat(interval time.Duration, tick func()) {
	if b.SimulateTicks != nil {
		b.SimulateTicks(interval, tick)
		return
	}
	b.Go(func(ctx context.Context) {
		for pace.Sleep(ctx, interval) {
			tick()
		}
	})
}

// Listen binds the node's RPC server, which Close closes. The caller registers its methods and calls Serve.
func (b *Base) Listen() (*rpc.Server, error) {
	server, err := rpc.Listen(b.Loop, b.ListenAddress, b.Credentials, b.Incarnations, b.Logger)
	if err != nil {
		return nil, err
	}
	b.server.Store(server)
	if b.AdvertiseAddress == b.ListenAddress && strings.HasSuffix(b.ListenAddress, ":0") {
		b.AdvertiseAddress = server.Address()
	}
	wire.GetUptime.HandleInline(server, serveUptime)
	wire.ProbeNodes.Handle(server, b.probeNodes)
	wire.GetDiagnostics.Handle(server, func(ctx context.Context, _ *rpc.Incoming, request *wire.DiagnosticsRequest) (*wire.DiagnosticsResponse, error) {
		return b.GetDiagnostics(ctx, request.Target)
	})
	return server, nil
}

// NewRegistration returns the request that registers this process.
func (b *Base) NewRegistration(capacityBytes uint64) *wire.RegisterRequest {
	return &wire.RegisterRequest{
		Incarnation: b.Incarnation, Address: b.AdvertiseAddress, CapacityBytes: capacityBytes, MountPoint: b.mountPoint,
		Release: release.GetVersion(), MaxFeatureLevel: release.MaxFeatureLevel,
	}
}

// Close stops the background tasks, the server and the client.
func (b *Base) Close() {
	b.cancel()
	b.Client.Close()
	if server := b.server.Load(); server != nil {
		server.Close()
	}
	b.running.Wait()
	b.Loop.Close()
}
