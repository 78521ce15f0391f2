package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// An unfinished export has these in PATH.partial. It deletes nothing else there.
const partialLockName, partialTreeName = "certkv-export.lock", "certkv-export"

// directoryExport writes each value to the file whose path is its key, without keyPrefix.
type directoryExport struct {
	tenant    *client.Client
	options   Options
	keyPrefix string
	entries   []client.Entry
	// hashesByPath has the files that remain to be written.
	hashesByPath map[string]string
	summary      Summary
}

// exportDirectory is Export to a directory, which must be absent or empty.
func exportDirectory(ctx context.Context, tenant *client.Client, options Options) (*Summary, error) {
	target, err := filepath.Abs(options.Path)
	if err != nil {
		return nil, err
	}
	if resolved, err := filepath.EvalSymlinks(target); err == nil {
		target = resolved
	}
	if children, err := os.ReadDir(target); len(children) > 0 {
		return nil, fmt.Errorf("%s is not empty; expected a new or empty directory", options.Path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	export := &directoryExport{tenant: tenant, options: options, keyPrefix: options.Prefix[:strings.LastIndex(options.Prefix, "/")+1]}
	if err := export.listFiles(ctx); err != nil {
		return nil, fmt.Errorf("%w; nothing was exported", err)
	}
	partial := target + partialSuffix
	tree := filepath.Join(partial, partialTreeName)
	if err := os.MkdirAll(tree, 0o777); err != nil { //nolint:gosec // The umask applies.
		return nil, err
	}
	lock, err := fileutil.OpenExclusive(filepath.Join(partial, partialLockName))
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := export.writeTree(ctx, tree); err != nil {
		return nil, fmt.Errorf("%w; the same command continues %s", err, partial)
	}
	if err := unix.Syncfs(int(lock.Fd())); err != nil {
		return nil, fmt.Errorf("sync %s: %w", partial, err)
	}
	if err := unix.Rename(tree, target); err != nil { // os.Rename refuses to replace an empty directory.
		return nil, fmt.Errorf("rename the complete export %s to %s: %w", tree, target, err)
	}
	return &export.summary, errors.Join(os.Remove(lock.Name()), os.Remove(partial), fileutil.SyncDirectory(filepath.Dir(target)))
}

// listFiles fails unless every key can be a file.
func (e *directoryExport) listFiles(ctx context.Context) error {
	const remedy = "export to a file, or select other keys with --prefix"
	e.hashesByPath = map[string]string{}
	attributeCount := 0
	for entry, err := range e.tenant.List(ctx, client.ListOptions{Prefix: e.options.Prefix}) {
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(entry.Key, e.keyPrefix)
		if _, err := filepath.Localize(name); err != nil || name == "." {
			return fmt.Errorf("key %.100q has NUL, or a segment that is empty, \".\" or \"..\", so it cannot be a file; %s", entry.Key, remedy)
		}
		for ancestor := name; ancestor != "."; ancestor = path.Dir(ancestor) {
			if length := len(path.Base(ancestor)); length > unix.NAME_MAX {
				return fmt.Errorf("key %.100q has a segment of %d bytes, and a file name at most %d; %s", entry.Key, length, unix.NAME_MAX, remedy)
			}
			if _, isFile := e.hashesByPath[ancestor]; isFile { // A key precedes those that extend it.
				return fmt.Errorf("key %.100q would be both a file and the directory of %.100q; %s", e.keyPrefix+ancestor, entry.Key, remedy)
			}
		}
		if entry.Metadata != nil || entry.ExpiresAt != 0 {
			attributeCount++
		}
		e.entries, e.hashesByPath[name] = append(e.entries, client.Entry{Key: entry.Key, Size: entry.Size}), entry.Hash
	}
	if attributeCount > 0 {
		fmt.Fprintf(e.options.Messages, "%d keys have metadata or an expiry, which only an export to a file keeps\n", attributeCount)
	}
	return nil
}

// keepCurrentFiles removes all that an interrupted run has written below directory, except the files that still have their
// key's value. It reports whether any remains.
func (e *directoryExport) keepCurrentFiles(root *os.Root, directory string) (hasFiles bool, _ error) {
	children, err := fs.ReadDir(root.FS(), directory)
	for _, child := range children {
		name, isKept := path.Join(directory, child.Name()), false
		if child.IsDir() {
			isKept, err = e.keepCurrentFiles(root, name)
		} else if child.Type().IsRegular() && !e.options.IsRestart {
			var value []byte
			if value, err = root.ReadFile(name); body.Sum(value).String() == e.hashesByPath[name] {
				delete(e.hashesByPath, name)
				isKept, e.summary.ResumedCount = true, e.summary.ResumedCount+1
			}
		}
		if err == nil && !isKept {
			err = root.Remove(name)
		}
		if err != nil {
			break
		}
		hasFiles = hasFiles || isKept
	}
	return hasFiles, err
}

func (e *directoryExport) writeTree(ctx context.Context, tree string) error {
	root, err := os.OpenRoot(tree)
	if err != nil {
		return err
	}
	defer root.Close()
	if _, err := e.keepCurrentFiles(root, "."); err != nil {
		return err
	}
	bar := e.options.newProgressBar("exporting", int64(len(e.entries)))
	defer bar.Close()
	var window pipeline.Window
	prepare := func(entry client.Entry) pipeline.Job[*client.Item] {
		return pipeline.Job[*client.Item]{SizeBytes: entry.Size, Run: func() (item *client.Item, _ error) {
			name := strings.TrimPrefix(entry.Key, e.keyPrefix)
			if e.hashesByPath[name] == "" {
				return nil, nil
			}
			err := window.SendRequest(ctx, entry.Size, func() (err error) {
				item, err = e.tenant.Get(ctx, entry.Key, nil)
				return err
			})
			if errors.Is(err, client.ErrNotFound) {
				return nil, nil
			} else if err != nil {
				return nil, fmt.Errorf("get %.100q: %w", entry.Key, err)
			}
			defer buffer.Put(item.Value)
			return item, createFile(root, name, item.Value)
		}}
	}
	for item, err := range pipeline.MapInOrder(ctx, yieldAll(e.entries), e.options.Concurrency, prepare) {
		if err != nil {
			return err
		}
		if item != nil {
			e.summary.KeyCount++
			e.summary.ValueBytes += item.Size
		}
		_ = bar.Add(1)
	}
	return nil
}

// createFile fails if the file exists, as it does for two keys on a filesystem that ignores case.
func createFile(root *os.Root, name string, value []byte) error {
	if err := root.MkdirAll(path.Dir(name), 0o777); err != nil {
		return err
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(value)
	return errors.Join(err, file.Close())
}
