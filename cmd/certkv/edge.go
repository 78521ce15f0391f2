package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/internal/cli/discovery"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/edge"
	"github.com/corvane/certkv/internal/platform/logwriter"
	"github.com/corvane/certkv/internal/platform/tuning"
)

type edgeFlags struct {
	edge.Options
	target                    discovery.Target
	listenAddress, apiAddress string
	logLevel                  slog.Level
}

func newEdgeCommand() *cobra.Command {
	var options edgeFlags
	command := &cobra.Command{
		Use: "edge", Short: "Connect the Workers of one host to a cluster", Args: cobra.NoArgs,
		Long: "Serve workerd's KV binding and the native tenant API on this host, over a few connections to the gateways.\n" +
			"An address is HOST:PORT, unix:PATH, or fd:N for a socket that systemd has passed.\n" +
			"It logs JSON to standard error, and finishes the calls in progress on SIGTERM or Ctrl-C.",
		RunE: func(command *cobra.Command, _ []string) error { return runEdge(command, &options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:7600", "address for workerd's KV binding")
	flags.StringVar(&options.apiAddress, "api-listen", "", "address for the native tenant API, /healthz and /metrics (default: none)")
	flags.StringSliceVar(&options.target.Endpoints, "endpoints", nil, "gateway URLs (environment: "+discovery.EndpointsVariable+")")
	flags.StringVar(&options.target.TokenFile, "token-file", "", "file with an edge token, for the requests that name their tenant by X-Tenant-Id")
	flags.StringVar(&options.target.AuthorityFile, "ca-file", "", "PEM certificates to trust for HTTPS (environment: "+discovery.AuthorityFileVariable+")")
	flags.Var((*byteSize)(&options.CacheBytes), "cache", "memory for caching values (default 1GiB, or 1/4 of a memory limit under 4GiB)")
	flags.Var((*byteSize)(&options.MemoryBudgetBytes), "memory-budget", "memory for values in transfer (default 512MiB, or 1/8 of a memory limit under 4GiB)")
	flags.IntVar(&options.MaxGatewayCount, "max-gateways", edge.DefaultMaxGatewayCount, "number of the gateways to use at once, with one connection each")
	flags.IPVar(&options.SourceIP, "source-ip", nil, "address to dial from (default: chosen by the kernel)")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	return command
}

func runEdge(command *cobra.Command, options *edgeFlags) (err error) {
	command.SetErr(logwriter.New(command.ErrOrStderr()))
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	if options.MaxGatewayCount < 1 {
		return fmt.Errorf("--max-gateways is %d; expected 1 or more", options.MaxGatewayCount)
	}
	if options.Client, err = options.target.ResolveForEdge(); err != nil {
		return err
	}
	limit := tuning.FindMemoryLimit()
	limit.BoundHeap()
	tuning.SetHeadroom(40, 64<<20)
	tuning.RelaxTimers()
	go tuning.ScaleProcs(command.Context())
	options.CacheBytes = limit.SelectSize(options.CacheBytes, 1.0/4, minCacheBytes)
	options.MemoryBudgetBytes = limit.SelectSize(options.MemoryBudgetBytes, 1.0/8, minBudgetBytes)
	if budget := cmp.Or(options.MemoryBudgetBytes, edge.DefaultMemoryBudgetBytes); budget < minBudgetBytes {
		return fmt.Errorf("--memory-budget is %d bytes; expected at least %d, for two of the largest values", budget, minBudgetBytes)
	}
	options.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: options.logLevel}))
	server, err := edge.New(options.Options)
	if err != nil {
		return err
	}
	workerdListener, err := edge.Listen(options.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer workerdListener.Close()
	var nativeListener net.Listener
	if options.apiAddress != "" {
		if nativeListener, err = edge.Listen(options.apiAddress); err != nil {
			return fmt.Errorf("--api-listen: %w", err)
		}
	}
	options.Logger.Info("edge process is listening", "listen", options.listenAddress, "api_listen", options.apiAddress, "version", release.GetVersion())
	if err := server.Serve(command.Context(), workerdListener, nativeListener); err != nil {
		return err
	}
	options.Logger.Info("stopped")
	return nil
}
