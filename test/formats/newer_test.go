package formats

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

const (
	newerVersion       = 3
	newerMarkerVersion = 5
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// raiseHeaderVersion edits a little-endian header that ends with its CRC-32C.
func raiseHeaderVersion(header []byte, versionOffset int, version uint32) {
	binary.LittleEndian.PutUint32(header[versionOffset:], version)
	checksumOffset := len(header) - crc32.Size
	binary.LittleEndian.PutUint32(header[checksumOffset:], crc32.Checksum(header[:checksumOffset], castagnoli))
}

func raiseMarkerVersion(t *testing.T, content []byte) []byte {
	var marker map[string]any
	require.NoError(t, json.Unmarshal(content, &marker))
	marker["format_version"], marker["added_field"] = newerMarkerVersion, true
	marker["checksum"] = crc32.ChecksumIEEE(fmt.Appendf(nil, "%d/%s/%v", newerMarkerVersion, marker["cluster_id"], marker["node_id"]))
	content, err := json.Marshal(marker)
	require.NoError(t, err)
	return content
}

func TestNewerDataDirectoryIsRefusedAndUnchanged(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, nodeName, pattern string
		expectedVersion         int
		raiseVersion            func(t *testing.T, content []byte) []byte
	}{
		{"control marker", "control-0", "replicas/consensus.json", newerMarkerVersion, raiseMarkerVersion},
		{"control log", "control-0", "replicas/log/*.log", newerVersion, func(_ *testing.T, content []byte) []byte {
			raiseHeaderVersion(content[:56], 4, newerVersion)
			return content
		}},
		{"control map", "control-0", "map", newerVersion, func(_ *testing.T, content []byte) []byte {
			content[crc32.Size] = newerVersion
			binary.BigEndian.PutUint32(content, crc32.ChecksumIEEE(content[crc32.Size:]))
			return content
		}},
		{"storage identity", "storage-0", "IDENTITY", newerMarkerVersion, func(_ *testing.T, content []byte) []byte {
			raiseHeaderVersion(content[:40], 8, newerMarkerVersion)
			raiseHeaderVersion(content[40:80], 8, newerMarkerVersion)
			return content
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := openFixture(t, fixturePaths[0])
			directory := c.getDataDirectory(test.nodeName)
			paths, err := filepath.Glob(filepath.Join(directory, test.pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.WriteFile(path, test.raiseVersion(t, readFile(t, path)), 0o600))
			}
			expectedHashes := hashFiles(t, directory)
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			err = c.runNode(ctx, test.nodeName)
			require.ErrorContains(t, err, directory)
			require.Regexp(t, fmt.Sprintf(`format.version( is |=| )%d\b`, test.expectedVersion), err.Error())
			require.Equal(t, expectedHashes, hashFiles(t, directory))
		})
	}
}

// 33871786 refuses a marker above version 3, and cannot read the records of feature level 3.
func TestControlDirectoryRefusesThePreviousReleaseAtFeatureLevel3(t *testing.T) {
	t.Parallel()
	c := openFixture(t, "testdata/version-3.tar.gz")
	c.start()
	require.Eventually(t, func() bool {
		var marker struct {
			FormatVersion int `json:"format_version"`
		}
		content, err := os.ReadFile(filepath.Join(c.getDataDirectory("control-0"), "replicas/consensus.json"))
		return err == nil && json.Unmarshal(content, &marker) == nil && marker.FormatVersion == 4
	}, testTimeout, 100*time.Millisecond)
}

// A gateway has no other file than its credentials.
func TestNewerCredentialsAreRefused(t *testing.T) {
	t.Parallel()
	c := openFixture(t, fixturePaths[0])
	for name, config := range c.configs {
		path := filepath.Join(t.TempDir(), name+".json")
		config.Credentials.FormatVersion = newerVersion
		require.NoError(t, config.Credentials.Save(path))
		_, err := credentials.LoadNode(path)
		require.ErrorContains(t, err, path+" has format version 3")
	}
	_, err := credentials.LoadAuthority(c.writeAuthority(t, newerVersion, nil))
	require.ErrorContains(t, err, "has format version 3")
}

func hashFiles(t *testing.T, directory string) map[string]body.Hash {
	hashes := map[string]body.Hash{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path] = body.Sum(readFile(t, path))
		}
		return err
	}))
	return hashes
}
