package eventloop

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// startLoopWithoutWatchdog returns a loop that a blocked job stops for good, unless a gate replaces its runner.
func startLoopWithoutWatchdog(t *testing.T) *Loop {
	loop := &Loop{maxRunnerCount: runtime.GOMAXPROCS(0)}
	require.NoError(t, loop.poller.open())
	loop.startRunner()
	t.Cleanup(loop.Close)
	return loop
}

func TestLoopContinuesWhileAJobOfAGateWaits(t *testing.T) {
	for name, isOwnWait := range map[string]bool{"own wait": true, "wait of another goroutine": false} {
		t.Run(name, func(t *testing.T) {
			loop, events, release := startLoopWithoutWatchdog(t), make(chan string, 4), make(chan struct{})
			gate := loop.NewWaitGate()
			report := func(event string) func() { return func() { events <- event } }
			gate.Post(func() {
				if isOwnWait {
					gate.BeginWait()
				}
				events <- "blocked"
				<-release
			}, report("fallback"))
			require.Equal(t, "blocked", <-events)
			if !isOwnWait {
				gate.BeginWait()
			}

			gate.Post(report("run"), report("fallback"))
			require.Equal(t, "fallback", <-events)
			loop.NewWaitGate().Post(report("run"), report("fallback"))
			require.Equal(t, "run", <-events)

			close(release)
			gate.EndWait()
			gate.Post(report("run"), report("fallback"))
			require.Equal(t, "run", <-events)
		})
	}
}

func TestWaitWithoutAJobReplacesNoRunner(t *testing.T) {
	loop, finished := startLoop(t), make(chan struct{})
	gate := loop.NewWaitGate()
	gate.Post(func() {}, nil)
	loop.Post(func() {
		gate.BeginWait()
		gate.EndWait()
		close(finished)
	})
	<-finished
	require.Zero(t, gate.replacementCount)
}
