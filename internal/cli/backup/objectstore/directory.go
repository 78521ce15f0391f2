package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
)

// directoryStore keeps its directory open, so that an unmount or a rename cannot redirect later operations.
type directoryStore struct{ root *os.Root }

func (d directoryStore) Create(ctx context.Context, name string, pieces ...[]byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	for _, directory := range []string{TemporaryDirectory, path.Dir(name)} {
		if err := d.root.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	temporaryName := path.Join(TemporaryDirectory, rand.Text())
	file, err := d.root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = d.root.Remove(temporaryName) }() // A prune deletes what remains.
	if err := errors.Join(writeAndSync(file, pieces), file.Close()); err != nil {
		return err
	}
	// Unlike a rename, a link fails if the name exists.
	err = d.root.Link(temporaryName, name)
	for err == nil && name != "." {
		name = path.Dir(name)
		err = d.syncDirectory(name)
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

func (d directoryStore) syncDirectory(name string) error {
	directory, err := d.root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (d directoryStore) Read(_ context.Context, name string) ([]byte, error) {
	return d.root.ReadFile(name)
}

func (d directoryStore) ReadRange(_ context.Context, name string, offset int64, destination []byte) error {
	file, err := d.root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(destination, offset)
	return err
}

func (d directoryStore) List(_ context.Context, directory string) (objects []Object, err error) {
	err = fs.WalkDir(d.root.FS(), directory, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = d.root.Lstat(name); err == nil {
				objects = append(objects, Object{name, info.Size()})
			}
		}
		return ignoreAbsence(err)
	})
	return objects, err
}

func (d directoryStore) Delete(_ context.Context, name string) error {
	if err := d.root.Remove(name); err != nil {
		return ignoreAbsence(err)
	}
	return d.syncDirectory(path.Dir(name))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
