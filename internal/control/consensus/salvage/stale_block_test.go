package salvage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const pageBytes = 4096

// writeTable returns a table with a checksum file. All seeds give the same keys and block offsets.
func writeTable(t *testing.T, seed byte) (path string, content []byte, values map[string]string) {
	path, values = filepath.Join(t.TempDir(), "000001.sst"), map[string]string{}
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: pebble.FormatTableFormatV6.MaxTableFormat()})
	random := rand.NewChaCha8([32]byte{seed})
	for number := range 100 {
		value := make([]byte, 900)
		_, _ = random.Read(value)
		values[string(makeKey(number))] = string(value)
		require.NoError(t, writer.Set(makeKey(number), value))
	}
	require.NoError(t, writer.Close())
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	var checksums []byte
	for page := range slices.Chunk(content, pageBytes) {
		checksums = binary.BigEndian.AppendUint32(checksums, crc32.ChecksumIEEE(page))
	}
	checksums = append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(checksums)), checksums...)
	require.NoError(t, os.WriteFile(strings.TrimSuffix(path, "sst")+"crc", checksums, 0o600))
	return path, content, values
}

func readValues(t *testing.T, path string, content []byte) map[string]string {
	require.NoError(t, os.WriteFile(path, content, 0o600))
	values := map[string]string{}
	for current, err := range scanTables([]table{{path: path, bounds: &wire.Span{}}}) {
		require.NoError(t, err)
		if current.kind == kindValue {
			values[string(current.key)] = string(current.value)
		}
	}
	return values
}

func TestBlocksOfAnOlderTableAreGaps(t *testing.T) {
	_, older, _ := writeTable(t, 1)
	for _, span := range [][2]int{{3 * pageBytes, 7 * pageBytes}, {10240, 20992}, {0, len(older)}} {
		t.Run(fmt.Sprint(span), func(t *testing.T) {
			path, content, expected := writeTable(t, 2)
			copy(content[span[0]:], older[span[0]:span[1]])
			values := readValues(t, path, content)
			for key, value := range values {
				require.True(t, expected[key] == value, "key=%s has an older value", key)
			}
			require.Less(t, len(values), len(expected))
			require.GreaterOrEqual(t, len(values), len(expected)-(span[1]-span[0]+3*pageBytes)/900)
		})
	}
}

func TestFlippedBitCostsNoMoreThanWithoutChecksums(t *testing.T) {
	path, content, _ := writeTable(t, 1)
	unverifiedPath := filepath.Join(t.TempDir(), "000001.sst")
	// The first distances hit the footer, the index and the data blocks that share their page.
	for distance := 1; distance < len(content); distance *= 2 {
		offset := len(content) - distance
		damaged := slices.Clone(content)
		damaged[offset] ^= 1 << (offset % 8)
		require.Len(t, readValues(t, path, damaged), len(readValues(t, unverifiedPath, damaged)), "offset=%d", offset)
	}
}
