package main

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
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
