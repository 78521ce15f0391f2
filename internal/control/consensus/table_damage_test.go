package consensus

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// After any damage to a table of a running store, a read returns the newest value or marks the store as damaged.
func TestDamagedTableYieldsNoWrongRecord(t *testing.T) {
	const recordCount, sectorBytes = 100, 512
	for name, damageTable := range map[string]func(table, older []byte, offset int) []byte{
		"flipped bit":   func(table, _ []byte, offset int) []byte { table[offset] ^= 1; return table },
		"truncation":    func(table, _ []byte, offset int) []byte { return table[:offset] },
		"another table": func(_, older []byte, _ int) []byte { return older },
		"lost write": func(table, _ []byte, offset int) []byte {
			copy(table[offset:], make([]byte, sectorBytes))
			return table
		},
		"misdirected write": func(table, older []byte, offset int) []byte {
			start := offset / sectorBytes * sectorBytes
			copy(table[start:], older[min(start, len(older)):min(start+32*sectorBytes, len(older))])
			return table
		},
	} {
		t.Run(name, func(t *testing.T) {
			filesystem, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
			host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: filesystem, Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			defer func() { require.NoError(t, host.Close(t.Context())) }()
			for percent := range 100 {
				store, err := host.createStore(2)
				require.NoError(t, err)
				expected := make([][]byte, recordCount)
				writeTable := func(valueBytes int) (path string, content []byte) {
					for index := range expected {
						expected[index] = make([]byte, valueBytes)
						_, _ = random.Read(expected[index])
						require.NoError(t, store.DB.Set(fmt.Append(nil, index), expected[index], pebble.NoSync))
					}
					require.NoError(t, store.DB.Flush())
					paths, err := store.listTablePaths()
					require.NoError(t, err)
					file, err := filesystem.Open(slices.Max(paths))
					require.NoError(t, err)
					defer file.Close()
					content, err = io.ReadAll(file)
					require.NoError(t, err)
					return slices.Max(paths), content
				}
				_, older := writeTable(200)
				path, table := writeTable(201)
				file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(damageTable(table, older, (len(table)-1)*(percent+1)/100))
				require.NoError(t, err)
				require.NoError(t, file.Close())

				for index := range expected {
					value, closer, err := store.DB.Get(fmt.Append(nil, index))
					if err != nil {
						require.True(t, store.isDamagedBy(err), "percent=%d: %v", percent, err)
						break
					}
					require.True(t, bytes.Equal(expected[index], value), "percent=%d: record %d is wrong", percent, index)
					require.NoError(t, closer.Close())
				}
				store.discard()
			}
		})
	}
}
