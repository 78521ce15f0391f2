package routing

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingLossOfContactIsLogged(t *testing.T) {
	var output strings.Builder
	now := time.Unix(0, 0)
	contact := newContactLog(slog.New(slog.NewTextHandler(&output, nil)), now)
	pollFor := func(secondCount int, hasRootContact bool, err error) {
		for range secondCount {
			now = now.Add(time.Second)
			contact.recordPoll(hasRootContact, err, now)
		}
	}
	pollFor(9, false, errors.New("connection refused"))
	pollFor(1, true, nil)
	pollFor(9, false, errors.New("bad certificate"))
	require.Empty(t, output.String())

	pollFor(100, false, nil)
	require.Equal(t, 2, strings.Count(output.String(), "bad certificate"))
	pollFor(5, true, nil)
	require.Equal(t, 1, strings.Count(output.String(), "restored"))
}

func TestWarningMentionsAddressesOnlyIfNoControlNodeAnswers(t *testing.T) {
	for expected, err := range map[string]error{"addresses": errors.New("connection refused"), "declare-lost": nil} {
		var output strings.Builder
		start := time.Unix(0, 0)
		newContactLog(slog.New(slog.NewTextHandler(&output, nil)), start).recordPoll(false, err, start.Add(firstWarningDelay))
		require.Contains(t, output.String(), expected)
		require.Equal(t, err != nil, strings.Contains(output.String(), "addresses"))
	}
}
