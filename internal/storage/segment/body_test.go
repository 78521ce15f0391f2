package segment

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

var receivedSizes = []int{0, 100, testLargeBodyBytes, 300 << 10, maxReceiveSliceBytes, 3*maxReceiveSliceBytes + 1}

func receiveBody(t *testing.T, store *Store, value Body) Body {
	t.Helper()
	received, err := store.ReceiveBody(bytes.NewReader(value.Data), len(value.Data), value.StorageID)
	require.NoError(t, err)
	return received
}

func requireNoTemporaryFile(t *testing.T, store *Store) {
	t.Helper()
	names, err := store.options.FS.List(store.options.Directory)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, temporarySuffix) }), names)
	require.Zero(t, store.space.inflightBytes)
}

func TestReceivedBodyIsStoredWithItsChecksumAndTree(t *testing.T) {
	t.Parallel()
	runOnFilesystems(t, func(t *testing.T, options Options) {
		store := openStore(t, options)
		var bodies []Body
		for seed, size := range receivedSizes {
			bodies = append(bodies, makeBody(seed, size))
			received := receiveBody(t, store, bodies[seed])
			require.False(t, store.Has(received.StorageID))
			require.NoError(t, store.Put([]Body{received}))
			received.Release()
		}
		requireNoTemporaryFile(t, store)
		closeStore(t, store)
		store = openStore(t, options)
		defer closeStore(t, store)
		requireBodies(t, store, bodies)
		stored, err := store.findCopy(bodies[len(bodies)-1].StorageID)
		require.NoError(t, err)
		require.NotNil(t, store.readTree(stored, forVerification))
	})
}

func TestBodyThatIsNotPutLeavesNothing(t *testing.T) {
	t.Parallel()
	runOnFilesystems(t, func(t *testing.T, options Options) {
		store := openStore(t, options)
		defer closeStore(t, store)
		for _, size := range receivedSizes[1:] {
			value := makeBody(1, size)
			receiveBody(t, store, value).Release()
			_, err := store.ReceiveBody(bytes.NewReader(value.Data), size, body.StorageID{})
			require.ErrorIs(t, err, body.ErrCorrupt)
			_, err = store.ReceiveBody(bytes.NewReader(value.Data[:size/2]), size, value.StorageID)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			requireNoTemporaryFile(t, store)
		}
		require.Zero(t, store.Stats().BodyCount)
	})
}

func TestReceivedBodyIsConsumedAndRefusedByAFullOrClosedStore(t *testing.T) {
	t.Parallel()
	runOnFilesystems(t, func(t *testing.T, options Options) {
		options.CapacityBytes = 3 * maxReceiveSliceBytes
		store := openStore(t, options)
		accepted, refused := receiveBody(t, store, makeBody(1, 2*maxReceiveSliceBytes)), receiveBody(t, store, makeBody(2, 2*maxReceiveSliceBytes))
		require.ErrorIs(t, store.Put([]Body{refused}), ErrFull)
		refused.Release()
		closeStore(t, store)
		require.ErrorIs(t, store.Put([]Body{accepted}), ErrClosed)
		accepted.Release()
		store = openStore(t, options)
		defer closeStore(t, store)
		requireNoTemporaryFile(t, store)
		require.Zero(t, store.Stats().BodyCount)
	})
}
