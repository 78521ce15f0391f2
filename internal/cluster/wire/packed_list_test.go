package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func FuzzPackedListEntriesAreRestored(f *testing.F) {
	f.Add("a", "directory/first", "directory/first-and-longer", int64(1))
	f.Add("directory/long/name/1", "directory/long/name/2", "e", int64(-1))
	f.Fuzz(func(t *testing.T, first, second, third string, expiryMs int64) {
		heads := []ListedHead{{ExpiresAtMs: expiryMs, ContentType: []byte("text/css")}, {Metadata: []byte("[1]")}, {ElapsedExpiryMs: expiryMs}}
		var packer ListPacker
		var packed []byte
		var expectedEntries []ListEntry
		for index, key := range []string{first, second, third} {
			head := &heads[index]
			head.Version, head.Size, head.Hash = uint64(index+1), uint32(len(key)), body.Sum([]byte(key))
			entry := AppendListEntry(nil, AppendIndexKey(nil, 7, []byte(key[:min(len(key), 1024)])), head)
			packed, expectedEntries = packer.AppendEntry(packed, entry), append(expectedEntries, entry)
		}
		for length := range len(packed) + 1 {
			entryCount := 0
			for entry, rest := UnpackListEntry(nil, packed[:length:length]); entry != nil; entry, rest = UnpackListEntry(entry, rest) {
				require.Equal(t, expectedEntries[entryCount], entry)
				entryCount++
			}
			require.Equal(t, length == len(packed), entryCount == len(expectedEntries), "length=%d", length)
		}
	})
}

func TestPackedListEntryIsMalformedWithoutItsPredecessor(t *testing.T) {
	var packer ListPacker
	entry := AppendListEntry(nil, AppendIndexKey(nil, 7, []byte("key")), &ListedHead{})
	packer.AppendEntry(nil, entry)
	packed := packer.AppendEntry(nil, entry)
	unpacked, rest := UnpackListEntry(nil, packed)
	require.Nil(t, unpacked)
	require.Equal(t, packed, rest)
}
