// Package httpapi serves the native tenant API and the admin API over HTTP.
package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/credentials"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/node"
	"github.com/corvane/certkv/internal/socket"
)

// Options configures a gateway process. Zero values select the defaults.
type Options struct {
	CacheBytes        int64
	MemoryBudgetBytes int64
	// With both files, the gateway serves HTTPS only.
	TLSCertificateFile string
	TLSKeyFile         string
	// ShutdownDelay is how long the gateway keeps serving, with a failing readiness check, after it is told to stop.
	ShutdownDelay time.Duration
}

type server struct {
	gateway    *gateway.Gateway
	isStopping atomic.Bool
}

// Run serves until ctx ends, and then finishes the requests in progress.
func Run(ctx context.Context, config node.Config, options Options) error {
	tlsConfig, err := loadTLSConfig(options)
	if err != nil {
		return err
	}
	base, err := node.Start(config, credentials.RoleGateway)
	if err != nil {
		return err
	}
	defer base.Close()
	ctx, cancel := base.Incarnations.BindContext(ctx)
	defer cancel()
	listener, err := socket.Listen(config.ListenAddress, httpserver.StallTimeout)
	if err != nil {
		return err
	}
	defer listener.Close()
	core, err := gateway.Start(base, gateway.Options{CacheBytes: options.CacheBytes, MemoryBudgetBytes: options.MemoryBudgetBytes})
	if err != nil {
		return err
	}
	s := &server{gateway: core}
	httpServer := httpserver.Start(base.Loop, listener, tlsConfig, s, config.Logger)
	config.Logger.Info("gateway is listening", "address", listener.Addr().String())
	<-ctx.Done()
	s.isStopping.Store(true)
	time.Sleep(options.ShutdownDelay)
	err = httpServer.Shutdown(context.WithoutCancel(ctx))
	return cmp.Or(base.Incarnations.Err(), err)
}

// loadTLSConfig returns nil for plain HTTP.
func loadTLSConfig(options Options) (config *tls.Config, err error) {
	if options.TLSCertificateFile != "" || options.TLSKeyFile != "" {
		// Each record takes a system call, so the first ones are not kept short.
		config = &tls.Config{Certificates: make([]tls.Certificate, 1), MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}
		if config.Certificates[0], err = tls.LoadX509KeyPair(options.TLSCertificateFile, options.TLSKeyFile); err != nil {
			return nil, fmt.Errorf("load TLS certificate %q and key %q: %w", options.TLSCertificateFile, options.TLSKeyFile, err)
		}
	}
	return config, nil
}
