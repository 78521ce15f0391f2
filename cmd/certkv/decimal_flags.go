package main

import (
	"errors"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalInteger wraps an integer flag value of pflag, which would read 010 as octal.
type decimalInteger struct{ pflag.Value }

func (d decimalInteger) Set(text string) error {
	number, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal {
		return errors.New("expected a decimal integer")
	}
	return d.Value.Set(number.String())
}

// makeIntegerFlagsDecimal applies to command and its subcommands.
func makeIntegerFlagsDecimal(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if typeName := strings.TrimRight(flag.Value.Type(), "0123456789"); typeName == "int" || typeName == "uint" {
				flag.Value = decimalInteger{flag.Value}
			}
		})
	}
	for _, child := range command.Commands() {
		makeIntegerFlagsDecimal(child)
	}
}
