package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/corvane/certkv/internal/platform/fileutil"
)

type directoryStore struct{ root string }

func (d directoryStore) Create(ctx context.Context, name string, pieces ...[]byte) error {
	path, temporaryDirectory := filepath.Join(d.root, name), filepath.Join(d.root, TemporaryDirectory)
	if err := ctx.Err(); err != nil {
		return err
	}
	for _, directory := range []string{temporaryDirectory, filepath.Dir(path)} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	file, err := os.CreateTemp(temporaryDirectory, "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(writeAndSync(file, pieces), file.Close()); err != nil {
		return err
	}
	// Unlike a rename, a link fails if the name exists.
	if err := os.Link(file.Name(), path); err != nil {
		return err
	}
	for err == nil && path != d.root {
		path = filepath.Dir(path)
		err = fileutil.SyncDirectory(path)
	}
	return err
}

func writeAndSync(file *os.File, pieces [][]byte) error {
	for _, piece := range pieces {
		if _, err := file.Write(piece); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (d directoryStore) Read(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(d.root, name))
}

func (d directoryStore) ReadRange(_ context.Context, name string, offset int64, destination []byte) error {
	file, err := os.Open(filepath.Join(d.root, name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(destination, offset)
	return err
}

func (d directoryStore) List(_ context.Context, directory string) (objects []Object, err error) {
	err = fs.WalkDir(os.DirFS(d.root), directory, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				objects = append(objects, Object{name, info.Size()})
			}
		}
		return ignoreAbsence(err)
	})
	return objects, err
}

func (d directoryStore) Delete(_ context.Context, name string) error {
	path := filepath.Join(d.root, name)
	if err := os.Remove(path); err != nil {
		return ignoreAbsence(err)
	}
	return fileutil.SyncDirectory(filepath.Dir(path))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
