// Package httpapi serves the native tenant API and the admin API over HTTP.
package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/certfile"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/platform/socket"
)

// Options configures a gateway process. Zero values select the defaults.
type Options struct {
	CacheBytes        int64
	MemoryBudgetBytes int64
	RuntimeDirectory  string
	// With both files, the gateway serves HTTPS only.
	TLSCertificateFile string
	TLSKeyFile         string
	// ShutdownDelay is how long the gateway keeps serving, with a failing readiness check, after it is told to stop.
	ShutdownDelay time.Duration
	// IdleTimeout is how long a connection stays open between requests.
	IdleTimeout time.Duration
}

type server struct {
	gateway    *gateway.Gateway
	isStopping atomic.Bool
}

// Run serves until ctx ends, and then finishes the requests in progress.
func Run(ctx context.Context, config node.Config, options Options) error {
	base, err := node.Start(config, credentials.RoleGateway)
	if err != nil {
		return err
	}
	defer base.Close()
	tlsConfig, err := loadTLSConfig(base, options)
	if err != nil {
		return err
	}
	ctx, cancel := base.Incarnations.BindContext(ctx)
	defer cancel()
	listener, err := socket.Listen(config.ListenAddress, httpserver.StallTimeout)
	if err != nil {
		return err
	}
	defer listener.Close()
	core, err := gateway.Start(base, gateway.Options{CacheBytes: options.CacheBytes, MemoryBudgetBytes: options.MemoryBudgetBytes, RuntimeDirectory: options.RuntimeDirectory})
	if err != nil {
		return err
	}
	core.FollowCoreUsage()
	s, idleTimeout := &server{gateway: core}, cmp.Or(options.IdleTimeout, httpserver.DefaultIdleTimeout)
	httpServer := httpserver.Start(base.Loop, listener, tlsConfig, s, config.Logger, idleTimeout)
	config.Logger.Info("gateway is listening", "address", listener.Addr().String())
	<-ctx.Done()
	s.isStopping.Store(true)
	time.Sleep(options.ShutdownDelay)
	err = stopServing(context.WithoutCancel(ctx), base, httpServer, func() (*httpserver.Server, error) {
		reopened, err := socket.Listen(listener.Addr().String(), httpserver.StallTimeout)
		if err != nil {
			return nil, err
		}
		config.Logger.Warn("slow requests delay the stop, so the gateway is listening again; a second signal ends it at once")
		return httpserver.Start(base.Loop, reopened, tlsConfig, s, config.Logger, idleTimeout), nil
	})
	core.FlushRequestCounts(context.WithoutCancel(ctx))
	if err == nil {
		core.SendFinalHeartbeat(context.WithoutCancel(ctx))
	}
	return cmp.Or(base.Incarnations.Err(), err)
}

// stopServing finishes the requests in progress. A superseded process must exit, so it does not wait for slow clients.
func stopServing(ctx context.Context, base *node.Base, httpServer *httpserver.Server, startServer func() (*httpserver.Server, error)) error {
	const supersededTimeout = 18 * time.Second
	if base.Incarnations.Err() == nil {
		servingCtx, cancel := base.Incarnations.BindContext(ctx)
		defer cancel()
		return stopWithoutOutage(servingCtx, httpServer, relistenDelay, startServer)
	}
	ctx, cancel := context.WithTimeout(ctx, supersededTimeout)
	defer cancel()
	return httpServer.Shutdown(ctx)
}

// loadTLSConfig returns nil for plain HTTP.
func loadTLSConfig(base *node.Base, options Options) (*tls.Config, error) {
	if options.TLSCertificateFile == "" && options.TLSKeyFile == "" {
		return nil, nil
	}
	reloader, err := certfile.Start(base, options.TLSCertificateFile, options.TLSKeyFile)
	if err != nil {
		return nil, err
	}
	// Each record takes a system call, so the first ones are not kept short.
	return &tls.Config{GetCertificate: reloader.GetCertificate, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}, nil
}
