package consensus

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestGuard is the file system and the logger of one store. Pebble retries a failed write of a table,
// but treats one of its MANIFEST as fatal. The guard turns that into an error while a store is created,
// into a wait for space once it is open, and otherwise into an exit without a panic.
type manifestGuard struct {
	vfs.FS
	pebbleLogger
	closing <-chan struct{}
	synced  *atomic.Pointer[syncedManifest]
	// isCreating lasts until a new store has its first MANIFEST, which the caller of pebble.Open writes itself.
	isCreating, isOpen atomic.Bool
}

// openFailure is the value of the panic that leaves pebble.Open.
type openFailure struct{ err error }

func (g *manifestGuard) openDatabase(path string, options *pebble.Options) (db *pebble.DB, err error) {
	g.FS, options.FS, options.Logger = options.FS, g, g
	g.isCreating.Store(options.ErrorIfExists)
	options.EventListener.ManifestCreated = func(pebble.ManifestCreateInfo) { g.isCreating.Store(false) }
	defer func() {
		g.isOpen.Store(true)
		switch value := recover().(type) {
		case nil:
		case openFailure:
			err = value.err
		default:
			panic(value)
		}
	}()
	return pebble.Open(path, options)
}

// Fatalf must not return. Its caller may hold the database's mutex, so an open store cannot be closed.
func (g *manifestGuard) Fatalf(format string, values ...any) {
	for _, value := range values {
		err, _ := value.(error)
		if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError {
			continue
		}
		if g.isCreating.Load() {
			panic(openFailure{fmt.Errorf("write the MANIFEST: %w", err)})
		}
		g.logger.Error("exiting because the store cannot be written; the next start recovers it", "error", err)
		os.Exit(1)
	}
	g.pebbleLogger.Fatalf(format, values...)
}

func (g *manifestGuard) Unwrap() vfs.FS { return g.FS }

func (g *manifestGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	lengthPath, isManifest := getLengthPath(g.FS, name)
	if err != nil || !isManifest || isInCheckpoint(g.FS, name) {
		return file, err
	}
	lengthFile, err := g.FS.Create(lengthPath, category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	manifest := &manifestFile{retryingFile{file, g}, lengthFile, syncedManifest{path: name}, g.synced}
	// Later lengths overwrite this one, so they need no free space.
	if _, err := (retryingFile{lengthFile, g}).Write(encodeLength(0)); err != nil {
		return nil, errors.Join(err, manifest.Close())
	}
	return manifest, nil
}

func (g *manifestGuard) Remove(name string) error {
	if lengthPath, isManifest := getLengthPath(g.FS, name); isManifest {
		_ = g.FS.Remove(lengthPath) // A MANIFEST of format 1 has none.
	}
	return g.FS.Remove(name)
}

// retryingFile repeats writes, but no sync: after a failed sync, the next may succeed without the data.
type retryingFile struct {
	vfs.File
	guard *manifestGuard
}

func (f retryingFile) Write(data []byte) (writtenCount int, err error) {
	for {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
		if !isFull || !f.guard.isOpen.Load() {
			return writtenCount, err
		}
		f.guard.logger.Error("writing the MANIFEST failed", "error", err)
		select {
		case <-time.After(diskRetryInterval):
		case <-f.guard.closing:
			return writtenCount, err
		}
	}
}
