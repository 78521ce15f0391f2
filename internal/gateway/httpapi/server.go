// Package httpapi serves the native tenant API and the admin API over HTTP.
package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/credentials"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/dispatch"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/statuspage"
	"github.com/corvane/certkv/internal/gateway/workerskv"
	"github.com/corvane/certkv/internal/node"
	"github.com/corvane/certkv/internal/socket"
)

const (
	// A key of 1,024 bytes is 3,072 when percent-encoded, and a list has a prefix, a start and a cursor.
	maxHeaderBytes  = 16 << 10
	maxConnections  = 16384
	headerTimeout   = 10 * time.Second
	stallTimeout    = 15 * time.Second
	idleTimeout     = 2 * time.Minute
	responseTimeout = 2 * time.Minute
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
	gateway  *gateway.Gateway
	shutdown shutdownState
}

// Run serves until ctx ends, and then finishes the requests in progress.
func Run(ctx context.Context, config node.Config, options Options) error {
	base, err := node.Start(config, credentials.RoleGateway)
	if err != nil {
		return err
	}
	defer base.Close()
	ctx, cancel := base.Incarnations.BindContext(ctx)
	defer cancel()
	listener, err := socket.Listen(config.ListenAddress, stallTimeout)
	if err != nil {
		return err
	}
	defer listener.Close()
	core, err := gateway.Start(base, gateway.Options{CacheBytes: options.CacheBytes, MemoryBudgetBytes: options.MemoryBudgetBytes})
	if err != nil {
		return err
	}
	s := &server{gateway: core}
	dispatcher, err := s.newDispatcher(options)
	if err != nil {
		return err
	}
	stopped := make(chan error, 1)
	go func() { stopped <- dispatcher.Serve(listener) }()
	config.Logger.Info("gateway is listening", "address", listener.Addr().String())
	select {
	case err := <-stopped:
		return err
	case <-ctx.Done():
	}
	err = s.shutdown.stopDispatcher(context.WithoutCancel(ctx), dispatcher, listener, stopped, options.ShutdownDelay)
	return cmp.Or(base.Incarnations.Err(), err)
}

func (s *server) newDispatcher(options Options) (*dispatch.Dispatcher, error) {
	tlsConfig, err := loadTLSConfig(options)
	if err != nil {
		return nil, err
	}
	return dispatch.New(s.gateway, s.newHTTPServer(), tlsConfig, findReadKey, s.admitEarlyPut)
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

func (s *server) newHTTPServer() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:                      s.serveRequest,
		ExpectHandler:                s.checkExpectation,
		ErrorHandler:                 serveProtocolError,
		Logger:                       slog.NewLogLogger(s.gateway.Logger.Handler(), slog.LevelDebug),
		Concurrency:                  maxConnections,
		ReadBufferSize:               maxHeaderBytes,
		WriteBufferSize:              68 << 10, // an idle connection holds no buffer, and a response of 64 KiB takes one system call
		ReadTimeout:                  headerTimeout,
		IdleTimeout:                  idleTimeout,
		WriteTimeout:                 responseTimeout,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		SecureErrorLogMessage:        true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
	}
}

func (s *server) serveRequest(ctx *fasthttp.RequestCtx) {
	httpio.SetCommonHeaders(ctx)
	// The original path is used throughout, because normalization would merge distinct keys.
	if put := httpio.TakeEarlyPut(ctx); put != nil {
		s.serveEarlyPut(ctx, put)
	} else if err := s.route(ctx, ctx.URI().PathOriginal()); err != nil {
		writeError(ctx, err)
	}
	httpio.PrepareConnection(ctx)
	s.shutdown.closeIfDraining(ctx)
}

func (s *server) route(ctx *fasthttp.RequestCtx, path []byte) error {
	if bytes.HasPrefix(path, []byte(keyPathPrefix)) {
		return s.serveTenant(ctx, path)
	}
	switch string(path) {
	case listPath, keyQueryPath, usagePath:
		return s.serveTenant(ctx, path)
	case "/healthz":
		return httpio.WriteJSON(ctx, http.StatusOK, map[string]string{"status": "ok"})
	case "/readyz":
		if err := cmp.Or(s.shutdown.checkReadiness(), s.gateway.CheckReadiness()); err != nil {
			return err
		}
		return httpio.WriteJSON(ctx, http.StatusOK, map[string]string{"status": "ready"})
	case "/metrics":
		return s.serveDiagnostics(ctx)
	}
	switch {
	case bytes.HasPrefix(path, []byte(workerskv.PathPrefix)):
		workerskv.Serve(s.gateway, ctx, path)
		return nil
	case statuspage.HasPath(path):
		return statuspage.Serve(ctx, path)
	case bytes.HasPrefix(path, []byte("/v1/admin/")):
		return s.serveAdmin(ctx, path)
	case bytes.HasPrefix(path, []byte("/debug/pprof/")):
		return s.serveDiagnostics(ctx)
	}
	// 404 is reserved for absent keys, so that a wrong base URL cannot look like one.
	return gateway.Invalidf("path_unknown", "path %.200q is not part of the API", path)
}

// checkExpectation refuses an upload that cannot succeed before the client sends it.
func (s *server) checkExpectation(ctx *fasthttp.RequestCtx) int {
	if !bytes.HasPrefix(ctx.URI().PathOriginal(), []byte(keyQueryPath)) {
		return http.StatusContinue
	}
	_, err := s.authenticateTenant(ctx, time.Now())
	if err == nil {
		err = gateway.ValidateValueSize(ctx.Request.Header.ContentLength())
	}
	if err == nil {
		return http.StatusContinue
	}
	httpio.SetCommonHeaders(ctx)
	httpio.DrainOnClose(ctx) // a client need not wait for the answer before it sends the body
	writeError(ctx, err)
	return ctx.Response.StatusCode()
}
