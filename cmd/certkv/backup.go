package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"filippo.io/age"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/backup"
	"github.com/corvane/certkv/internal/cli/backup/objectstore"
	"github.com/corvane/certkv/internal/cli/display"
)

const (
	defaultBackupBytesPerSecond    = 64 << 20
	defaultBackupRequestsPerSecond = 1000
)

type repositoryCall = invocation[*backup.Repository]

type repositoryOpener struct {
	openStore func(location string) (objectstore.Store, error)
	open      func(context.Context, objectstore.Store, backup.Options) (*backup.Repository, error)
}

var (
	existingOpener = repositoryOpener{objectstore.Open, backup.Open}
	creatingOpener = repositoryOpener{objectstore.OpenOrCreate, backup.OpenOrInitialize}
)

func openRepository(command *cobra.Command, location string, opener repositoryOpener, options *backup.Options) (*backup.Repository, error) {
	if options.RequestsPerSecond < 0 {
		return nil, fmt.Errorf("requests-per-second is %d; expected 0 or more", options.RequestsPerSecond)
	}
	identityPaths, _ := command.Flags().GetStringArray("identity") // Every caller has addIdentityFlag.
	for _, path := range identityPaths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		identities, err := age.ParseIdentities(bytes.NewReader(text))
		if err != nil {
			return nil, fmt.Errorf("%s is no identity file from age-keygen: %w", path, err)
		}
		options.Identities = append(options.Identities, identities...)
	}
	store, err := opener.openStore(location)
	if err != nil {
		return nil, err
	}
	options.Messages = command.ErrOrStderr()
	return opener.open(command.Context(), store, *options)
}

func addIdentityFlag(command *cobra.Command) {
	command.Flags().StringArray("identity", nil, "file with an age private key that opens an encrypted repository")
}

func addRepositoryFlags(command *cobra.Command, options *backup.Options) *cobra.Command {
	command.Flags().Var((*byteSize)(&options.BytesPerSecond), "bytes-per-second", "limit on the bytes of values; 0 means none")
	command.Flags().StringVar(&options.ScratchDirectory, "scratch-dir", "", "directory for the temporary index of values (default: TMPDIR)")
	return command
}

// newRepositoryCommand returns a command that needs no cluster. Its first argument is the repository.
func newRepositoryCommand(use, summary string, arguments cobra.PositionalArgs, options *backup.Options, run func(*repositoryCall) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: arguments}
	isJSON := command.Flags().Bool("json", false, "write the result as JSON")
	addIdentityFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		repository, err := openRepository(command, arguments[0], existingOpener, options)
		if err != nil {
			return err
		}
		return run(&repositoryCall{command: command, ctx: command.Context(), arguments: arguments, client: repository, isJSON: *isJSON})
	}
	return command
}

// newCopyCommand returns a command that copies between the cluster and the repository in its first argument.
func newCopyCommand(use, summary string, arguments cobra.PositionalArgs, opener repositoryOpener, options *backup.Options,
	run func(*adminCall, *backup.Repository, backup.Cluster) error,
) *cobra.Command {
	command := newAdminCommand(use, summary, arguments, func(call *adminCall) error {
		repository, err := openRepository(call.command, call.arguments[0], opener, options)
		if err != nil {
			return err
		}
		keys, err := client.New(call.config)
		if err != nil {
			return err
		}
		defer keys.Close()
		return run(call, repository, backup.Cluster{Admin: call.client, Keys: keys})
	})
	command.Flags().Int64Var(&options.RequestsPerSecond, "requests-per-second", options.RequestsPerSecond, "limit on the requests to the cluster; 0 means none")
	addIdentityFlag(command)
	return addRepositoryFlags(command, options)
}

// expectOptionalBackupID keeps an unset shell variable from selecting the newest backup.
func expectOptionalBackupID(command *cobra.Command, arguments []string) error {
	if len(arguments) == 2 && arguments[1] == "" {
		return errors.New("ID is empty; expected an id from `certkv backup list`, or no such argument")
	}
	return expectArguments(1, 2)(command, arguments)
}

func getOptionalBackupID(arguments []string) string {
	if len(arguments) < 2 {
		return ""
	}
	return arguments[1]
}

func newBackupCommand() *cobra.Command {
	verifyOptions, pruneOptions := &backup.Options{}, &backup.Options{}
	list := newRepositoryCommand("list REPOSITORY", "List the backups, oldest first", expectArguments(1, 1), &backup.Options{}, func(call *repositoryCall) error {
		backups, err := call.client.List(call.ctx)
		return show(call, addBackups)(&backups, err)
	})
	verify := newRepositoryCommand("verify REPOSITORY [ID]", "Check every value of a backup, by default the newest", expectOptionalBackupID, verifyOptions,
		func(call *repositoryCall) error {
			return show(call, addBackupSummary("verified"))(call.client.Verify(call.ctx, getOptionalBackupID(call.arguments)))
		})
	remove := newRepositoryCommand("delete REPOSITORY ID", "Delete a backup; the next prune frees its space", expectArguments(2, 2), &backup.Options{},
		func(call *repositoryCall) error {
			return call.confirm(call.client.Delete(call.ctx, call.arguments[1]), "deleted backup %s", call.arguments[1])
		})
	var keepCount int
	prune := newRepositoryCommand("prune REPOSITORY", "Delete old backups and the values that only they need", expectArguments(1, 1), pruneOptions,
		func(call *repositoryCall) error {
			return show(call, func(table *display.Table, summary *backup.PruneSummary) {
				table.AddRow("deleted backups", len(summary.DeletedBackupIDs))
				table.AddRow("freed", humanize.IBytes(uint64(max(0, summary.FreedBytes))))
			})(call.client.Prune(call.ctx, keepCount))
		})
	prune.Flags().IntVar(&keepCount, "keep", 0, "number of complete backups to keep for each cluster")
	markRequired(prune, "keep")
	return newParentCommand("backup", "Back up the cluster to a directory or an S3-compatible bucket",
		newBackupCreateCommand(), newBackupResumeCommand(), list, addRepositoryFlags(verify, verifyOptions), remove, addRepositoryFlags(prune, pruneOptions))
}

func newThrottledOptions() *backup.Options {
	return &backup.Options{BytesPerSecond: defaultBackupBytesPerSecond, RequestsPerSecond: defaultBackupRequestsPerSecond}
}

func newBackupCreateCommand() *cobra.Command {
	var partCount int
	options := newThrottledOptions()
	command := newCopyCommand("create REPOSITORY", "Back up all tenants, copying only the values that the repository lacks", expectArguments(1, 1),
		creatingOpener, options, func(call *adminCall, repository *backup.Repository, cluster backup.Cluster) error {
			started, err := repository.Start(call.ctx, cluster, partCount)
			if err != nil || call.command.Flags().Changed("parts") {
				return show(call, func(table *display.Table, started *backup.Backup) { table.AddRow(started.ID) })(started, err)
			}
			summary, err := repository.Run(call.ctx, cluster, started.ID, 1)
			if err != nil {
				err = fmt.Errorf("%w; to continue, run `certkv backup resume %s %s`", err, call.arguments[0], started.ID)
			}
			return show(call, addBackupSummary("copied"))(summary, err)
		})
	command.Flags().StringArrayVar(&options.Recipients, "recipient", nil, "age public key to which a new repository is encrypted; may be repeated")
	command.Flags().IntVar(&partCount, "parts", 1, "only print the id of a new backup with this many parts; resume copies each")
	return command
}

func newBackupResumeCommand() *cobra.Command {
	var part int
	command := newCopyCommand("resume REPOSITORY ID", "Finish an interrupted backup, or one part of a split one", expectArguments(2, 2),
		existingOpener, newThrottledOptions(), func(call *adminCall, repository *backup.Repository, cluster backup.Cluster) error {
			return show(call, addBackupSummary("copied"))(repository.Run(call.ctx, cluster, call.arguments[1], part))
		})
	command.Flags().IntVar(&part, "part", 1, "number of the part to copy")
	return command
}

func newRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	command := newCopyCommand("restore REPOSITORY [ID]", "Restore all tenants, one tenant or a prefix, by default from the newest backup", expectOptionalBackupID,
		existingOpener, &backup.Options{}, func(call *adminCall, repository *backup.Repository, cluster backup.Cluster) error {
			options.BackupID = getOptionalBackupID(call.arguments)
			return show(call, func(table *display.Table, summary *backup.RestoreSummary) {
				addBackupSummary("restored")(table, &summary.Summary)
				table.AddRow("already equal", summary.UnchangedCount)
				table.AddRow("different and kept", summary.KeptCount)
				table.AddRow("expired", summary.ExpiredCount)
			})(repository.Restore(call.ctx, cluster, options))
		})
	flags := command.Flags()
	flags.StringVar(&options.Tenant, "tenant", "", "restore only the tenant with this name in the backup")
	flags.StringVar(&options.Prefix, "prefix", "", "restore only the tenant's keys with this prefix")
	flags.StringVar(&options.TargetTenant, "into", "", "restore the tenant under this name")
	flags.BoolVar(&options.IsOverwrite, "overwrite", false, "also replace the keys that exist with other content")
	flags.BoolVar(&options.IsMerge, "merge", false, "also write to a tenant that has the name of a saved one, but another origin")
	flags.BoolVar(&options.RestoresTokens, "tokens", false, "restore the tenants' tokens, even those revoked since the backup")
	flags.BoolVar(&options.RestoresAdminTokens, "admin-tokens", false, "restore the admin tokens, even those revoked since the backup")
	flags.BoolVar(&options.IsRestart, "restart", false, "after an incomplete run, start from the beginning, also over later writes")
	flags.BoolVar(&options.PutsUnknown, "put-unknown", false, "after an interruption, also put the keys whose outcome is unknown")
	flags.IntVar(&options.PartCount, "parts", 1, "number of processes that share the restore")
	flags.IntVar(&options.Part, "part", 1, "number of this process among them")
	command.MarkFlagsRequiredTogether("parts", "part")
	return command
}

func addBackupSummary(action string) func(*display.Table, *backup.Summary) {
	return func(table *display.Table, summary *backup.Summary) {
		table.AddRow("backup", summary.BackupID)
		table.AddRow("keys", summary.KeyCount)
		table.AddRow(action, fmt.Sprintf("%d values, %s", summary.ValueCount, humanize.IBytes(uint64(summary.ValueBytes))))
		for _, name := range summary.OmittedTenants {
			table.AddRow("omitted tenant", name)
		}
	}
}

func addBackups(table *display.Table, backups *[]*backup.Backup) {
	table.AddRow("ID", "STARTED", "CLUSTER", "KEYS", "SIZE", "STATE")
	for _, listed := range *backups {
		state := "complete"
		if len(listed.UnfinishedParts) > 0 {
			state = fmt.Sprint("unfinished parts ", listed.UnfinishedParts)
		}
		if len(listed.Damage) > 0 {
			state = "damaged"
		}
		table.AddRow(listed.ID, listed.StartedAt.Format(time.RFC3339), listed.ClusterID, listed.KeyCount, humanize.IBytes(uint64(listed.ValueBytes)), state)
	}
}
