// Package eventlooptest provides event loops to tests.
package eventlooptest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// StartLoop returns a loop that closes when the test ends.
func StartLoop(t testing.TB) *eventloop.Loop {
	t.Helper()
	loop, err := eventloop.New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}
