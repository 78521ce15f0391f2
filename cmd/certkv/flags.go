package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// byteSize is a flag value such as 1048576, 64MiB or 2TB.
type byteSize int64

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

func (s *byteSize) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 1048576, 64MiB or 2TB")
	}
	// Truncation would turn a size that lacks its unit, such as 0.5, into 0, which turns most options off.
	unitBytes, _ := humanize.ParseBytes("1" + strings.TrimLeft(text, "0123456789."))
	if strings.Contains(text, ".") && unitBytes == 1 || byteCount == 0 && strings.ContainsAny(text, "123456789") {
		return errors.New("expected a whole number of bytes, or a size with a unit such as 0.5GiB")
	}
	*s = byteSize(byteCount)
	return nil
}

func markRequired(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// expectArguments accepts minCount to maxCount arguments, and shows the usage line otherwise.
func expectArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("got %d arguments; usage: %s", len(arguments), command.UseLine())
		}
		return nil
	}
}

// newParentCommand groups commands. Unlike cobra's default, an unknown subcommand is an error.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(children...)
	return command
}

// The following flag values refuse 0, which would silently turn the option off.

// timeToLive is a number of seconds or a duration.
type timeToLive time.Duration

func (t *timeToLive) Type() string   { return "duration" }
func (t *timeToLive) String() string { return "" }

func (t *timeToLive) Set(text string) error {
	if _, err := strconv.ParseUint(text, 10, 64); err == nil {
		text += "s"
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive number of seconds, or a duration such as 12h")
	}
	*t = timeToLive(duration)
	return nil
}

// unixTime is given in RFC 3339 or Unix seconds.
type unixTime int64

func (t *unixTime) Type() string   { return "time" }
func (t *unixTime) String() string { return "" }

func (t *unixTime) Set(text string) error {
	seconds, err := strconv.ParseInt(text, 10, 64)
	if instant, timeErr := time.Parse(time.RFC3339, text); timeErr == nil {
		seconds, err = instant.Add(time.Second-1).Unix(), nil
	}
	if err != nil || seconds <= 0 {
		return errors.New("expected Unix seconds or a time such as 2030-01-31T12:00:00Z")
	}
	*t = unixTime(seconds)
	return nil
}

type keyVersion struct{ target **uint64 }

func (v keyVersion) Type() string   { return "version" }
func (v keyVersion) String() string { return "" }

func (v keyVersion) Set(text string) error {
	parsed, err := strconv.ParseUint(text, 10, 64)
	if err != nil || parsed == 0 {
		return errors.New("expected a positive decimal number")
	}
	*v.target = &parsed
	return nil
}

// refuseEmptyFlags keeps an unset shell variable from selecting a default, such as another tenant or cluster.
func refuseEmptyFlags(command *cobra.Command, _ []string) (err error) {
	// For these flags, the empty string is a value, or cannot change what a command acts on.
	permitted := []string{
		"advertise", "allowed-origins", "ca-file", "content-type", "control", "delimiter", "end", "metadata", "start", "start-after", "title",
	}
	if command.Name() == "list" || command.Name() == "export" {
		permitted = append(permitted, "prefix")
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		list, isList := flag.Value.(pflag.SliceValue)
		if (flag.Value.String() == "" && flag.Value.Type() == "string" || isList && len(list.GetSlice()) == 0) && !slices.Contains(permitted, flag.Name) {
			err = fmt.Errorf("--%s is empty; expected a value, or no such flag", flag.Name)
		}
	})
	return err
}
