// Package interrupt cancels a command on SIGINT, SIGTERM or SIGHUP.
package interrupt

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// handlerDelay is the time for a signal handler to finish in a build with cgo, where nothing can wait for it.
const handlerDelay = 50 * time.Millisecond

var signals = listSignals()

func listSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) { // as under nohup
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}

type receivedSignalsKey struct{}

// NewContext returns a context that the first signal cancels. A second one, except SIGHUP, ends the process at once.
func NewContext(parent context.Context) context.Context {
	ctx, stop := signal.NotifyContext(parent, signals...)
	received := make(chan os.Signal, 1)
	signal.Notify(received, signals...)
	context.AfterFunc(ctx, func() {
		signal.Ignore(syscall.SIGHUP) // A terminal that closes sends it twice: through the shell and through the kernel.
		stop()
		signal.Stop(received)
	})
	return context.WithValue(ctx, receivedSignalsKey{}, received)
}

// CheckContext is ctx.Err, but also fails if a signal has been sent that has not yet canceled a context of NewContext.
// Call it after the end of a pipe: Ctrl-C also ends the producer, whose partial output then looks complete.
func CheckContext(ctx context.Context) error {
	if received, isNotified := ctx.Value(receivedSignalsKey{}).(chan os.Signal); isNotified {
		if flushSignals(); len(received) > 0 {
			return context.Canceled
		}
	}
	return ctx.Err()
}

// flushSignals follows a signal from its sender to the channels of os/signal. The calls serve only as barriers.
func flushSignals() {
	// The kernel signals a process group under the lock that setpgid takes, also if it changes nothing.
	_ = unix.Setpgid(0, unix.Getpgrp())

	// A thread that unblocks a pending signal handles it before the call returns.
	runtime.LockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = ^blocked.Val[0]
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil)
	runtime.UnlockOSThread()

	// A thread makes this call only after the handler that it is running.
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); errno != 0 {
		time.Sleep(handlerDelay)
	}

	// Stop waits for the deliveries in progress.
	barrier := make(chan os.Signal, 1)
	signal.Notify(barrier, signals...)
	signal.Stop(barrier)
}
