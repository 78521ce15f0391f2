package segment

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// badBlockFS fails each read and write of a segment that overlaps the block at offset.
type badBlockFS struct {
	vfs.FS
	path   string
	offset int64
}

type badBlockFile struct {
	vfs.File
	offset int64
}

func (f badBlockFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file), err
}

func (f badBlockFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, file), err
}

func (f badBlockFS) wrapFile(path string, file vfs.File) vfs.File {
	if path != f.path {
		return file
	}
	return badBlockFile{file, alignDown(f.offset)}
}

func (f badBlockFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < f.offset+blockSize && offset+int64(len(data)) > f.offset {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func (f badBlockFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestSegmentIsCompactedOnlyIfItsUnreadableBlockHoldsNoRecord(t *testing.T) {
	t.Parallel()
	for name, isSealed := range map[string]bool{"sealed": true, "crashed": false} {
		t.Run(name, func(t *testing.T) {
			memory, bodies := vfs.NewCrashableMem(), makeBodies(0, 400, 100)
			options := makeOptions(memory)
			options.SegmentBytes = 1 << 20
			original := openStore(t, options)
			require.NoError(t, original.Put(bodies))
			path, _, recordsEnd := locateBody(t, original, bodies[len(bodies)-1])
			stopped := cloneAfterPowerLoss(memory, 100, 0)
			closeStore(t, original)
			if isSealed {
				stopped = memory
			}
			content := readFile(t, stopped, path)
			footerStart := int64(len(content) - len(bodies)*(recordOverhead-recordHeaderSize-1) - footerTrailerSize)
			for offset := int64(0); offset < int64(len(content)); offset += blockSize {
				damaged := cloneAfterPowerLoss(stopped, 100, 0)
				if isSealed && offset < footerStart {
					flipBit(t, damaged, path, int64(len(content)-1)) // Otherwise the start reads only the footer.
				}
				options.FS = badBlockFS{damaged, path, offset}
				store := openStore(t, options)
				deleteBodies(t, store, bodies[1:])
				require.NoError(t, store.Compact(nil))
				if offset < recordsEnd {
					require.Contains(t, listDataFiles(t, options), path, "offset=%d", offset)
				} else if isSealed && offset >= footerStart+blockSize/4 {
					require.NotContains(t, listDataFiles(t, options), path, "offset=%d", offset)
					requireBodies(t, store, bodies[:1])
				}
				closeStore(t, store)
			}
		})
	}
}
