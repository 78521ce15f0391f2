package interrupt

import (
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHangupCancelsTheCommandUnlessItIsIgnored(t *testing.T) {
	wasIgnored := signal.Ignored(syscall.SIGHUP)
	signals = listSignals()
	ctx := NewContext(t.Context())
	for range 2 { // Without a handler, either ends the process.
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	}
	if !wasIgnored {
		<-ctx.Done()
	}
	require.Equal(t, wasIgnored, ctx.Err() == nil)
}
