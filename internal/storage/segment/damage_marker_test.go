package segment

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCorruptCopyDoesNotCountAfterAPowerLoss(t *testing.T) {
	memory, bodies := vfs.NewCrashableMem(), makeMixedBodies()
	store := openStore(t, makeOptions(memory))
	require.NoError(t, store.Put(bodies))
	closeStore(t, store)
	store = openStore(t, makeOptions(memory))
	corrupt := []Body{bodies[0], bodies[len(bodies)-1]}
	for _, value := range corrupt {
		corruptBody(t, store, value)
	}
	scrubStore(t, store)
	require.Zero(t, countCopies(store, corrupt))

	options := makeOptions(cloneAfterPowerLoss(memory, 0, 1))
	store = openStore(t, options)
	require.Zero(t, countCopies(store, corrupt))
	requireBodies(t, store, bodies[1:len(bodies)-1])

	require.NoError(t, store.Compact(nil))
	names, err := options.FS.List(options.Directory)
	require.NoError(t, err)
	require.NotContains(t, strings.Join(names, " "), ".damaged")
}

func TestUnreadableCopyCountsAfterARestartOnlyIfItIsReadable(t *testing.T) {
	var cause error
	options, bodies := makeOptions(injectReadErrors(vfs.NewMem(), &cause)), []Body{makeBody(1, testLargeBodyBytes)}
	store := openStore(t, options)
	require.NoError(t, store.Put(bodies))
	cause = syscall.EIO
	scrubStore(t, store)
	closeStore(t, store)
	store = openStore(t, options)
	require.Zero(t, countCopies(store, bodies))
	closeStore(t, store)
	cause = nil
	require.Equal(t, 1, countCopies(openStore(t, options), bodies))
}
