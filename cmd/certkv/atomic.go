package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/encoding/atomicjson"
)

func newIncrementCommand() *cobra.Command {
	var options client.IncrementOptions
	var delta int64
	command := newTenantCommand("increment KEY", "Add to a key's decimal integer, which is 0 if the key is absent", expectArguments(1, 1), func(call *tenantCall) error {
		return show(call, display.AddCounter)(call.client.Increment(call.ctx, call.arguments[0], delta, &options))
	})
	command.Example = "  certkv increment visits\n  certkv increment stock --by -3"
	command.Flags().Int64Var(&delta, "by", 1, "number to add; it may be negative")
	command.Flags().Var((*timeToLive)(&options.TTL), "ttl", "time until the key expires, if this creates it")
	addRepetitionFlags(command, &options.IdempotencyKey, &options.RetryToken)
	return command
}

func newAtomicCommand() *cobra.Command {
	var options client.AtomicOptions
	var path string
	command := newTenantCommand("atomic", "Check, put and delete several keys at once, from JSON in a file or standard input", expectArguments(0, 0), func(call *tenantCall) error {
		content, err := readValue(call, path)
		if err != nil {
			return err
		}
		write, err := parseAtomicWrite(content)
		if err != nil {
			return fmt.Errorf("%w: %w", client.ErrInvalid, err)
		}
		return show(call, display.AddWriteResult)(call.client.WriteAtomically(call.ctx, write, &options))
	})
	command.Example = `  echo '{"checks": [{"key": "a", "version": null}], "puts": [{"key": "a", "value": "1"}], "deletes": ["b"]}' | certkv atomic`
	command.Flags().StringVarP(&path, "file", "f", "", "file with the body of POST /v1/atomic")
	addRepetitionFlags(command, &options.IdempotencyKey, &options.RetryToken)
	return command
}

func parseAtomicWrite(content []byte) (client.AtomicWrite, error) {
	request, err := atomicjson.Decode(content)
	if err != nil {
		return client.AtomicWrite{}, err
	}
	write := client.AtomicWrite{Checks: request.Checks, Deletes: request.Deletes}
	for _, encoded := range request.Puts {
		put := client.AtomicPut{Key: encoded.Key, ContentType: encoded.ContentType}
		if put.Value, put.Metadata, err = encoded.DecodeContent(); err != nil {
			return write, fmt.Errorf("key %.100q: %w", put.Key, err)
		}
		if seconds := encoded.TTLSeconds; seconds != nil {
			if put.TTL = time.Duration(*seconds) * time.Second; int64(put.TTL/time.Second) != *seconds {
				return write, fmt.Errorf("key %.100q: ttl is %d; expected at most 292 years", put.Key, *seconds)
			}
		}
		write.Puts = append(write.Puts, put)
	}
	return write, nil
}
