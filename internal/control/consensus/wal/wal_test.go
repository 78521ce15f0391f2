package wal

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func makeOptions(fs vfs.FS, fileBytes int) Options {
	return Options{FS: fs, Directory: "/", Owner: "owner", FileBytes: fileBytes}
}

func openLog(options Options) (log *Log, payloads []string, err error) {
	log, err = Open(options, func(payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	})
	return log, payloads, err
}

func makePayload(ordinal, size int) string { return fmt.Sprintf("%*d", size, ordinal) }

// writeLog returns a closed log of several files.
func writeLog(t testing.TB) (options Options, payloads []string) {
	options = makeOptions(vfs.NewMem(), 200)
	log, _, err := openLog(options)
	require.NoError(t, err)
	for i := range 12 {
		payloads = append(payloads, makePayload(i, 24))
		require.NoError(t, log.Append([]byte(payloads[i])))
	}
	require.Equal(t, 3, log.FileCount())
	require.NoError(t, log.Close())
	return options, payloads
}

func editFile(t testing.TB, fs vfs.FS, sequence uint64, edit func([]byte) []byte) {
	name := "/" + fmt.Sprintf(logNameFormat, sequence)
	file, err := fs.Open(name)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	file, err = fs.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(edit(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// Each operation of the file system fails or is interrupted by a power loss that keeps a random
// part of the unsynced blocks. Replay must return the acknowledged frames since the last truncation.
func TestCrashOrErrorAtAnyOperation(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	disk := vfs.NewCrashableMem()
	var acknowledged []string
	requiredFrom, isChecking := 0, false
	check := func(image vfs.FS) {
		_, payloads, err := openLog(makeOptions(image, 32<<10))
		require.NoError(t, err)
		payloads = slices.Compact(payloads)
		if len(payloads) > 0 && !slices.Contains(acknowledged, payloads[len(payloads)-1]) {
			payloads = payloads[:len(payloads)-1] // The append in progress may be complete.
		}
		require.GreaterOrEqual(t, len(payloads), len(acknowledged)-requiredFrom)
		require.True(t, slices.Equal(acknowledged[len(acknowledged)-len(payloads):], payloads))
	}
	options := makeOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if !isChecking {
			return nil
		}
		check(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}))
		if random.IntN(30) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	})), 32<<10)
	log, _, err := openLog(options)
	require.NoError(t, err)
	isChecking = true
	for i := range 200 {
		payload := makePayload(i, random.IntN(10000))
		for log.Append([]byte(payload)) != nil {
			continue
		}
		acknowledged = append(acknowledged, payload)
		if log.FileCount() > 3 {
			requiredFrom = i
			_ = log.TruncateBefore(log.LastSequence()) // A failed truncation only keeps more frames.
		}
	}
	require.Greater(t, log.LastSequence(), uint64(20))
	names, err := disk.List("/")
	require.NoError(t, err)
	require.Less(t, len(names), 15, "files must be recycled")
}

func TestFlippedBitIsDamageExceptInTheLastFrame(t *testing.T) {
	t.Parallel()
	frameSize := getFrameSize(24)
	for sequence := uint64(1); sequence <= 3; sequence++ {
		for offset := range fileHeaderBytes + 4*frameSize {
			options, expected := writeLog(t)
			editFile(t, options.FS, sequence, func(data []byte) []byte { data[offset] ^= 0x10; return data })
			_, payloads, err := openLog(options)
			if sequence == 3 && offset >= fileHeaderBytes+3*frameSize {
				require.NoError(t, err)
				require.Equal(t, expected[:11], payloads)
			} else {
				require.ErrorIs(t, err, ErrDamaged, "sequence=%d offset=%d", sequence, offset)
			}
		}
	}
}

func TestMissingOrShortenedFileIsDamage(t *testing.T) {
	t.Parallel()
	options, _ := writeLog(t)
	editFile(t, options.FS, 2, func(data []byte) []byte { return data[:fileHeaderBytes+getFrameSize(24)] })
	_, _, err := openLog(options)
	require.ErrorIs(t, err, ErrDamaged)
	require.NoError(t, options.FS.Remove("/"+fmt.Sprintf(logNameFormat, 2)))
	_, _, err = openLog(options)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestAppendAfterATornTail(t *testing.T) {
	t.Parallel()
	options, expected := writeLog(t)
	editFile(t, options.FS, 3, func(data []byte) []byte { return data[:fileHeaderBytes+3*getFrameSize(24)+20] })
	log, _, err := openLog(options)
	require.NoError(t, err)
	require.NoError(t, log.Append([]byte("next")))
	_, payloads, err := openLog(options)
	require.NoError(t, err)
	require.Equal(t, append(expected[:11], "next"), payloads)
}

func TestForeignOrNewerFileIsRefusedAndNotDamaged(t *testing.T) {
	t.Parallel()
	options, _ := writeLog(t)
	foreign := options
	foreign.Owner = "other"
	_, _, err := openLog(foreign)
	require.ErrorContains(t, err, "does not belong to other")
	require.NotErrorIs(t, err, ErrDamaged)

	editFile(t, options.FS, 1, func(data []byte) []byte {
		byteOrder.PutUint32(data[4:], formatVersion+1)
		byteOrder.PutUint32(data[fileHeaderBytes-4:], crc32.Checksum(data[:fileHeaderBytes-4], crcTable))
		return data
	})
	_, _, err = openLog(options)
	require.ErrorContains(t, err, "format_version=3")
	require.NotErrorIs(t, err, ErrDamaged)
}

// FuzzOpen overwrites and shortens one file. Replay must fail, or return a prefix of the frames.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(2), uint16(100), uint16(1000), []byte("x"))
	f.Add(uint8(2), uint16(0), uint16(130), []byte{})
	f.Add(uint8(0), uint16(64), uint16(1000), bytes.Repeat([]byte{0xff}, 4))
	f.Fuzz(func(t *testing.T, file uint8, offset, size uint16, patch []byte) {
		options, expected := writeLog(t)
		editFile(t, options.FS, uint64(file%3+1), func(data []byte) []byte {
			copy(data[int(offset)%len(data):], patch)
			return data[:min(int(size), len(data))]
		})
		if _, payloads, err := openLog(options); err == nil {
			require.GreaterOrEqual(t, len(payloads), 8, "only the last file may lose frames unnoticed")
			require.Equal(t, expected[:len(payloads)], payloads)
		}
	})
}

func TestErrorsLeakNoSpareFiles(t *testing.T) {
	t.Parallel()
	random, disk, isFailing := rand.New(rand.NewPCG(3, 4)), vfs.NewMem(), false
	log, _, err := openLog(makeOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if isFailing && random.IntN(10) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	})), 200))
	require.NoError(t, err)
	isFailing = true
	for i := range 2000 {
		_ = log.Append([]byte(makePayload(i, 100)))
		_ = log.TruncateBefore(log.LastSequence())
	}
	names, err := disk.List("/")
	require.NoError(t, err)
	require.Greater(t, log.LastSequence(), uint64(100))
	require.LessOrEqual(t, len(parseNames(names, spareNameFormat)), maxSpareFiles+1, "the spare with number 0 is not counted")
}

func TestErasureLeavesNoOldFrameInASpareOrARecycledFile(t *testing.T) {
	options, _ := writeLog(t)
	log, _, err := openLog(options)
	require.NoError(t, err)
	secret := bytes.Repeat([]byte("secret"), 50)
	for range 3 {
		require.NoError(t, log.Append(secret))
	}
	require.NoError(t, log.TruncateBefore(log.LastSequence()-1))
	require.NoError(t, log.StartErasure())
	require.NoError(t, log.Append([]byte("checkpoint")))
	require.False(t, log.IsErased())
	require.NoError(t, log.TruncateBefore(log.LastSequence()))
	require.True(t, log.IsErased())
	require.NoError(t, log.Close())

	names, err := options.FS.List("/")
	require.NoError(t, err)
	for _, name := range names {
		content, _ := ReadDamagedFile(options.FS, "/"+name)
		require.NotContains(t, string(content), "secret", name)
	}
	_, payloads, err := openLog(options)
	require.NoError(t, err)
	require.Equal(t, []string{"checkpoint"}, payloads)
}
