package main

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/cli/transfer"
	"github.com/corvane/certkv/internal/platform/fileutil"
	"github.com/corvane/certkv/internal/platform/interrupt"
	"github.com/corvane/certkv/internal/platform/tuning"
)

const (
	ttlUsage       = "time until the key expires, such as 90 (seconds) or 12h"
	expiresAtUsage = "when the key expires, in RFC 3339 or Unix seconds"
	ifVersionUsage = "fail unless the key has this version"
)

func addRepetitionFlags(command *cobra.Command, idempotencyKey, retryToken *string) {
	flags := command.Flags()
	flags.StringVar(idempotencyKey, "idempotency-key", "", "makes a repetition within 60 s of the first start take effect once (default: random)")
	flags.StringVar(retryToken, "retry-token", "", "repeats a write that has printed this token, at any time without a second effect")
}

func newPutCommand() *cobra.Command {
	var options client.PutOptions
	var path, metadata string
	command := newTenantCommand("put KEY [VALUE]", "Store a value from an argument, a file or standard input", expectArguments(1, 2), func(call *tenantCall) error {
		value, err := readValue(call, path)
		if err != nil {
			return err
		}
		options.Metadata = []byte(metadata)
		return show(call, display.AddEntry)(call.client.Put(call.ctx, call.arguments[0], value, &options))
	})
	command.Example = "  certkv put greeting 'hello, world' --ttl 1h\n  certkv put logo.png --file logo.png --content-type image/png\n  date | certkv put now"
	command.Flags().StringVarP(&path, "file", "f", "", "file with the value")
	addPutFlags(command, &options, &metadata)
	return command
}

func addPutFlags(command *cobra.Command, options *client.PutOptions, metadata *string) {
	flags := command.Flags()
	flags.StringVar(&options.ContentType, "content-type", "", "Content-Type to return with the value")
	flags.StringVar(metadata, "metadata", "", "JSON of up to 1024 bytes to keep with the key")
	flags.Var((*timeToLive)(&options.TTL), "ttl", ttlUsage)
	flags.Var((*unixTime)(&options.ExpiresAt), "expires-at", expiresAtUsage)
	flags.Var(keyVersion{&options.IfVersion}, "if-version", ifVersionUsage)
	flags.BoolVar(&options.IfAbsent, "if-absent", false, "fail if the key exists")
	addRepetitionFlags(command, &options.IdempotencyKey, &options.RetryToken)
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
}

func readValue(call *tenantCall, path string) ([]byte, error) {
	input := call.command.InOrStdin()
	switch {
	case len(call.arguments) == 2 && call.command.Flags().Changed("file"):
		return nil, errors.New("got both VALUE and --file; expected one of them")
	case len(call.arguments) == 2:
		return []byte(call.arguments[1]), nil
	case call.command.Flags().Changed("file") && path != "-":
		value, err := transfer.ReadValueFile(path)
		return value, cmp.Or(interrupt.CheckContext(call.ctx), err) // path may be a pipe.
	case display.IsTerminal(input):
		return nil, errors.New("no value: pass VALUE or --file, or redirect standard input")
	}
	return transfer.ReadValue(fileutil.NewCancelableReader(call.ctx, input))
}

func newGetCommand() *cobra.Command {
	var options client.GetOptions
	var path string
	command := newTenantCommand("get KEY", "Write a key's value to standard output or a file", expectArguments(1, 1), func(call *tenantCall) error {
		item, err := call.client.Get(call.ctx, call.arguments[0], &options)
		switch {
		case err != nil:
			return err
		case call.isJSON:
			line, err := transfer.EncodeRecord(item)
			if err == nil {
				_, err = call.command.OutOrStdout().Write(display.EscapeJSON(line))
			}
			return err
		case path != "" && path != "-":
			return fileutil.ReplaceFile(path, item.Value)
		}
		return display.WriteValue(call.command.OutOrStdout(), item.Value)
	})
	command.Flags().StringVarP(&path, "output", "o", "", "file to write the value to")
	command.Flags().Uint64Var(&options.IfNotVersion, "if-not-version", 0, "fail if the key has this version")
	command.Flags().Var((*timeToLive)(&options.CacheTTL), "cache-ttl", "let an edge process answer with a value that was current this long ago")
	command.Flags().Var((*timeToLive)(&options.Wait), "wait", "wait this long, up to 5m, until the key exists or no longer has --if-not-version")
	command.Flags().Var((*pastTime)(&options.AsOf), "as-of", "read the key as it was at "+asOfUsage)
	command.Flags().Var((*byteSize)(&options.Offset), "offset", "first byte to read")
	command.Flags().Var((*byteSize)(&options.Length), "length", "number of bytes to read (default: the rest)")
	for _, name := range []string{"output", "offset", "length"} {
		command.MarkFlagsMutuallyExclusive("json", name)
	}
	return command
}

func newHeadCommand() *cobra.Command {
	return newTenantCommand("head KEY", "Show a key's version, size, hash, expiry and metadata", expectArguments(1, 1), func(call *tenantCall) error {
		return show(call, display.AddEntry)(call.client.Head(call.ctx, call.arguments[0]))
	})
}

func newDeleteCommand() *cobra.Command {
	var options client.DeleteOptions
	command := newTenantCommand("delete KEY", "Delete a key, if it exists", expectArguments(1, 1), func(call *tenantCall) error {
		return call.confirm(call.client.Delete(call.ctx, call.arguments[0], &options), "Deleted %q.", call.arguments[0])
	})
	command.Flags().Var(keyVersion{&options.IfVersion}, "if-version", ifVersionUsage)
	addRepetitionFlags(command, &options.IdempotencyKey, &options.RetryToken)
	return command
}

func newListCommand() *cobra.Command {
	var options client.ListOptions
	var limit uint64
	var isKeysOnly bool
	command := newTenantCommand("list [PREFIX]", "List keys in byte order", expectArguments(0, 1), func(call *tenantCall) error {
		if len(call.arguments) == 1 {
			if options.Prefix != "" {
				return errors.New("got both PREFIX and --prefix; expected one of them")
			}
			options.Prefix = call.arguments[0]
		}
		format := display.ListTable
		switch {
		case call.isJSON:
			format = display.ListJSON
		case isKeysOnly:
			format = display.ListKeysOnly
		case options.HasValues:
			format = display.ListTableWithValues
		}
		options.PageSize = int(min(limit, client.MaxListLimit))
		return display.WriteList(call.command.OutOrStdout(), call.client.List(call.ctx, options), format, limit)
	})
	flags := command.Flags()
	flags.StringVar(&options.Prefix, "prefix", "", "list only keys with this prefix")
	flags.StringVar(&options.Delimiter, "delimiter", "", "list keys that contain this after the prefix as one entry, with version 0")
	flags.StringVar(&options.StartAfter, "start-after", "", "skip keys up to and including this one")
	flags.StringVar(&options.Start, "start", "", "the lowest key to list")
	flags.StringVar(&options.End, "end", "", "list only keys below this one")
	flags.BoolVar(&options.IsReverse, "reverse", false, "list in descending order")
	flags.BoolVar(&options.HasValues, "values", false, "add each value of up to 32 KiB; with --json, in base64")
	flags.Var((*pastTime)(&options.AsOf), "as-of", "list the keys as they were at "+asOfUsage)
	flags.Uint64Var(&limit, "limit", 0, "stop after this many keys (default: all)")
	flags.BoolVarP(&isKeysOnly, "keys-only", "q", false, "write one key per line")
	command.MarkFlagsMutuallyExclusive("json", "keys-only")
	command.MarkFlagsMutuallyExclusive("values", "keys-only")
	command.MarkFlagsMutuallyExclusive("reverse", "start-after")
	return command
}

func newUsageCommand() *cobra.Command {
	var includesRequests bool
	command := newTenantCommand("usage", "Show the tenant's usage and limits", cobra.NoArgs, func(call *tenantCall) error {
		if includesRequests {
			return show(call, display.AddUsage)(call.client.GetUsageWithRequests(call.ctx))
		}
		return show(call, display.AddUsage)(call.client.GetUsage(call.ctx))
	})
	command.Flags().BoolVar(&includesRequests, "requests", false, "also show the billed requests and bytes since the tenant's creation")
	return command
}

func newImportCommand() *cobra.Command {
	var options transfer.ImportOptions
	command := newTenantCommand("import PATH", "Store the keys of an export, also another store's, or of a directory tree", expectArguments(1, 1), func(call *tenantCall) error {
		if options.IsMirror && !call.command.Flags().Changed("prefix") {
			return errors.New("--delete expects --prefix; pass --prefix '' to delete from all of the tenant's keys")
		}
		options.Path, options.Input = call.arguments[0], call.command.InOrStdin()
		options.Token, options.Messages = call.config.Token, call.command.ErrOrStderr()
		return show(call, transfer.AddSummary)(transfer.Import(call.ctx, call.client, options))
	})
	command.Long = command.Short + ". A PATH of - is standard input.\n" +
		"The whole input is checked before the first write. After an interruption, the same command continues where it stopped."
	addTransferFlags(command, &options.Options, "text to put before every key")
	flags := command.Flags()
	flags.StringVar(&options.Format, "format", "", "the store or tool that wrote the file: "+strings.Join(transfer.ListFormats(), ", "))
	flags.StringArrayVar(&options.Include, "include", nil, "import only the files that match a glob; a hidden name needs its dot, as in '.*'")
	flags.StringArrayVar(&options.Exclude, "exclude", nil, "skip the files and directories that match a glob")
	flags.BoolVar(&options.IsMirror, "delete", false, "skip unchanged files, and then delete the keys of --prefix that the directory lacks")
	flags.BoolVar(&options.PutsUnknown, "put-unknown", false, "after an interruption, also put the records whose outcome is unknown")
	return command
}

func newExportCommand() *cobra.Command {
	var options transfer.Options
	command := newTenantCommand("export PATH", "Write keys with their values, metadata and expiry as JSON Lines, or values as files", expectArguments(1, 1), func(call *tenantCall) error {
		options.Path, options.Token, options.Messages = call.arguments[0], call.config.Token, call.command.ErrOrStderr()
		if options.Path == "-" {
			_, err := transfer.ExportToStream(call.ctx, call.client, call.command.OutOrStdout(), options)
			return err
		}
		return show(call, transfer.AddSummary)(transfer.Export(call.ctx, call.client, options))
	})
	command.Long = command.Short + ". A PATH of - is standard output, and one that ends with / a directory.\n" +
		"PATH appears when the export is complete. After an interruption, the same command continues PATH.partial."
	addTransferFlags(command, &options, "export only keys with this prefix")
	return command
}

func addTransferFlags(command *cobra.Command, options *transfer.Options, prefixUsage string) {
	command.Flags().StringVar(&options.Prefix, "prefix", "", prefixUsage)
	command.Flags().IntVar(&options.Concurrency, "concurrency", transfer.DefaultConcurrency, "limit on the requests in flight")
	// Page faults of new buffers were most of the CPU time of large transfers.
	command.PreRun = func(*cobra.Command, []string) { tuning.UseHugePages(1 << 30) }
	command.Flags().BoolVar(&options.IsRestart, "restart", false, "start from the beginning after an interruption")
}
