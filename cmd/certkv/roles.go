package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpapi"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/platform/logwriter"
	"github.com/corvane/certkv/internal/platform/tuning"
	"github.com/corvane/certkv/internal/storage"
)

// The smallest default sizes under a memory limit. The budget holds two of the largest values.
const (
	minCacheBytes  = 16 << 20
	minBudgetBytes = 64 << 20
)

// roleRunner runs a node until ctx ends.
type roleRunner func(ctx context.Context, config node.Config, limit tuning.MemoryLimit) error

func newControlCommand() *cobra.Command {
	var options control.Options
	command := newRoleCommand(credentials.RoleControl, "Run a control node", "127.0.0.1:7500", func(ctx context.Context, config node.Config, limit tuning.MemoryLimit) error {
		options.CacheBytes = limit.SelectSize(options.CacheBytes, 3.0/16, minCacheBytes)
		tuning.UseHugePages(2 << 30)
		tuning.SetHeadroom(100, 64<<20) // Scans replace the block cache quickly, and marking it takes tens of milliseconds.
		tuning.RelaxTimers()
		return control.Run(ctx, config, options)
	})
	command.Flags().StringVar(&options.DataDirectory, "data-dir", "", "directory of the Raft logs and the key index")
	command.Flags().Var((*byteSize)(&options.CacheBytes), "cache", "memory for caching the key index and small values (default 768MiB, or 3/16 of a memory limit under 4GiB)")
	markRequired(command, "data-dir")
	command.AddCommand(newControlInitCommand(), newSalvageCommand(), newInstallSalvageCommand())
	return command
}

func newStorageCommand() *cobra.Command {
	var options storage.Options
	command := newRoleCommand(credentials.RoleStorage, "Run a storage node", "127.0.0.1:7600", func(ctx context.Context, config node.Config, limit tuning.MemoryLimit) error {
		options.CacheBytes = limit.SelectSize(options.CacheBytes, 1.0/4, minCacheBytes)
		tuning.SetBoundedHeadroom(60, 8<<20, 512<<20)
		tuning.RelaxTimers()
		return storage.Run(ctx, config, options)
	})
	command.Flags().StringVar(&options.DataDirectory, "data-dir", "", "directory of the stored bodies")
	command.Flags().Var((*byteSize)(&options.CapacityBytes), "capacity", "limit of the node's files (default: the size of the filesystem)")
	command.Flags().Var((*byteSize)(&options.CacheBytes), "cache", "memory for caching small values (default 1GiB, or 1/4 of a memory limit under 4GiB)")
	markRequired(command, "data-dir")
	return command
}

func newGatewayCommand() *cobra.Command {
	options := httpapi.Options{RuntimeDirectory: os.Getenv("RUNTIME_DIRECTORY")} // as systemd sets it
	command := newRoleCommand(credentials.RoleGateway, "Run a gateway", "127.0.0.1:7400", func(ctx context.Context, config node.Config, limit tuning.MemoryLimit) error {
		options.CacheBytes = limit.SelectSize(options.CacheBytes, 1.0/4, minCacheBytes)
		options.MemoryBudgetBytes = limit.SelectSize(options.MemoryBudgetBytes, 1.0/8, minBudgetBytes)
		tuning.UseHugePages(2 * cmp.Or(options.CacheBytes, gateway.DefaultCacheBytes))
		tuning.SetHeadroom(40, 256<<20)
		return httpapi.Run(ctx, config, options)
	})
	flags := command.Flags()
	flags.Var((*byteSize)(&options.CacheBytes), "cache", "memory for caching values (default 1GiB, or 1/4 of a memory limit under 4GiB)")
	flags.Var((*byteSize)(&options.MemoryBudgetBytes), "memory-budget", "memory for uploads and downloads in progress (default 512MiB, or 1/8 of a memory limit under 4GiB)")
	flags.StringVar(&options.TLSCertificateFile, "tls-certificate", "", "PEM certificate chain with which to serve HTTPS; reloaded when it changes")
	flags.StringVar(&options.TLSKeyFile, "tls-key", "", "PEM private key of --tls-certificate")
	flags.DurationVar(&options.ShutdownDelay, "shutdown-delay", 0, "how long to keep serving after SIGTERM while /readyz fails, so that a load balancer notices")
	flags.DurationVar(&options.IdleTimeout, "idle-timeout", httpserver.DefaultIdleTimeout, "how long a connection stays open between requests, from 5s to 24h; announced in Keep-Alive")
	command.PreRunE = func(*cobra.Command, []string) error {
		if options.IdleTimeout < 5*time.Second || options.IdleTimeout > 24*time.Hour { // The example nginx.conf reuses a connection for 3 s.
			return fmt.Errorf("--idle-timeout is %s; expected 5s to 24h", options.IdleTimeout)
		}
		return nil
	}
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}

// newRoleCommand returns a command with the flags that all roles share.
func newRoleCommand(role credentials.Role, summary, defaultListenAddress string, run roleRunner) *cobra.Command {
	var config node.Config
	var credentialsPath string
	var logLevel slog.Level
	command := &cobra.Command{
		Use: string(role), Short: summary, Args: cobra.NoArgs,
		Long: summary + ". It logs JSON to standard error, and shuts down gracefully on SIGTERM or Ctrl-C.",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			command.SetErr(logwriter.New(command.ErrOrStderr())) // also for the error with which it exits
			// Operators send SIGHUP to reload a certificate, which a gateway does by itself. SIGPIPE follows the exit of the log's reader.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			for _, address := range config.ControlAddresses {
				if err := deployment.ValidateAddress(address); err != nil {
					return fmt.Errorf("--control: %w", err)
				}
			}
			if config.Credentials, err = credentials.LoadNode(credentialsPath); err != nil {
				return fmt.Errorf("--credentials: %w", err)
			}
			handler := slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: logLevel})
			config.Logger = slog.New(handler).With("node", config.Credentials.Identity.Name)
			config.Logger.Info("starting", "role", role, "listen", config.ListenAddress, "version", release.GetVersion())
			tuning.ShortenTimeSlice()
			limit := tuning.FindMemoryLimit()
			limit.BoundHeap()
			if err := run(command.Context(), config, limit); err != nil {
				return err
			}
			config.Logger.Info("stopped")
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&credentialsPath, "credentials", "", "the node's credentials file")
	flags.StringVar(&config.ListenAddress, "listen", defaultListenAddress, "host:port to listen on")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "host:port at which others reach this node (default: --listen)")
	flags.IPVar(&config.SourceIP, "source-ip", nil, "address to dial from (default: chosen by the kernel)")
	flags.StringSliceVar(&config.ControlAddresses, "control", nil, "host:port of control nodes to contact at start (default: those in the credentials)")
	if role != credentials.RoleGateway {
		flags.BoolVar(&config.IsUnmountedAllowed, "allow-unmounted", false, "start although the filesystem that held --data-dir is no longer mounted")
	}
	if role == credentials.RoleControl {
		flags.StringVar(&config.AllowedMoveAddress, "allow-move-to", "",
			"this node's new host:port, if control nodes of several domains move; never for a copy that can reach the original cluster")
	}
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	markRequired(command, "credentials")
	return command
}
