package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	checkedCount := 0
	for commands := []*cobra.Command{newRootCommand(nil)}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if strings.Contains(flag.Value.Type(), "int") {
				checkedCount++
				require.NoError(t, flag.Value.Set("010"), flag.Name)
				require.Equal(t, "10", flag.Value.String(), flag.Name)
				require.Error(t, flag.Value.Set("0x10"), flag.Name)
			}
		})
	}
	require.Positive(t, checkedCount)
}

func TestSizeWithAFractionNeedsAUnit(t *testing.T) {
	for _, text := range []string{"0.5", "1.5", "1.000", "0.5B", "2.5 b", "0.0001KiB"} {
		require.Error(t, new(byteSize).Set(text), text)
	}
	for text, expected := range map[string]byteSize{"0": 0, "0GiB": 0, "010": 10, "0.5KiB": 512, "1.5 MB": 1_500_000} {
		var size byteSize
		require.NoError(t, size.Set(text), text)
		require.Equal(t, expected, size, text)
	}
}
