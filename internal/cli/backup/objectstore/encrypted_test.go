package objectstore

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func openEncrypted(t *testing.T, directory string) Store {
	plain, err := Open(directory)
	require.NoError(t, err)
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	store, err := Encrypt(plain, key, "")
	require.NoError(t, err)
	return store
}

func createRandomObject(t *testing.T, store Store, name string, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content) // It never fails.
	require.NoError(t, store.Create(t.Context(), name, content[:size/3], content[size/3:]))
	return content
}

func TestEncryptedObjectHasItsSizeAndRanges(t *testing.T) {
	store := openEncrypted(t, t.TempDir())
	for _, size := range []int{1, ageChunkBytes, ageChunkBytes + 1, segmentBytes - 1, segmentBytes, segmentBytes + 1, 2*segmentBytes + ageChunkBytes} {
		name := fmt.Sprint(size, "/object")
		content := createRandomObject(t, store, name, size)
		for _, bounds := range [][2]int{{0, size}, {0, 1}, {size - 1, size}, {size / 3, size - size/4}} {
			actual := make([]byte, bounds[1]-bounds[0])
			require.NoError(t, store.ReadRange(t.Context(), name, int64(bounds[0]), actual))
			require.Equal(t, content[bounds[0]:bounds[1]], actual)
		}
		require.Error(t, store.ReadRange(t.Context(), name, int64(size), make([]byte, 1)))
		actual, err := store.Read(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, content, actual)
		objects, err := store.List(t.Context(), fmt.Sprint(size))
		require.NoError(t, err)
		require.Equal(t, []Object{{name, int64(size)}}, objects)
	}
	require.ErrorIs(t, store.ReadRange(t.Context(), "1/absent", 0, make([]byte, 1)), fs.ErrNotExist)
}

func TestDamageOfAnEncryptedObjectSparesItsOtherSegments(t *testing.T) {
	directory := t.TempDir()
	store := openEncrypted(t, directory)
	content := createRandomObject(t, store, "packs/object", 3*segmentBytes)
	stored, err := os.ReadFile(filepath.Join(directory, "packs/object"))
	require.NoError(t, err)
	stored[30] ^= 1
	require.NoError(t, os.WriteFile(filepath.Join(directory, "packs/object"), stored[:len(stored)-1000], 0o600))

	actual := make([]byte, segmentBytes)
	require.Error(t, store.ReadRange(t.Context(), "packs/object", 0, actual))
	require.Error(t, store.ReadRange(t.Context(), "packs/object", 3*segmentBytes-2000, actual[:1]))
	require.NoError(t, store.ReadRange(t.Context(), "packs/object", segmentBytes, actual))
	require.Equal(t, content[segmentBytes:2*segmentBytes], actual)
}
