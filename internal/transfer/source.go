package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"mime"
	"os"
	"path/filepath"
	"runtime"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/display"
	"github.com/corvane/certkv/internal/fileutil"
)

// source is an input that can be read more than once, each time in the same order.
type source interface {
	// readPairs writes what identifies the content to digest, and notices to messages.
	readPairs(ctx context.Context, digest, messages io.Writer) iter.Seq2[*pair, error]
	io.Closer
}

func openSource(ctx context.Context, options ImportOptions) (source, error) {
	if options.Path == "-" {
		return spoolInput(ctx, options.Input, "standard input", options.Prefix)
	}
	file, err := os.Open(options.Path)
	if err != nil {
		return nil, err
	}
	information, err := file.Stat()
	if err == nil && information.Mode().IsRegular() {
		return &fileSource{file, options.Path, options.Prefix}, nil
	}
	defer file.Close()
	if err != nil {
		return nil, err
	}
	if !information.IsDir() {
		return spoolInput(ctx, file, options.Path, options.Prefix)
	}
	root, err := filepath.EvalSymlinks(options.Path)
	return &directorySource{root, options.Prefix}, err
}

// spoolInput copies a stream to a temporary file that has no name.
func spoolInput(ctx context.Context, input io.Reader, name, keyPrefix string) (source, error) {
	file, err := os.CreateTemp("", "certkv-import-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = io.Copy(file, fileutil.NewCancelableReader(ctx, input))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy %s to a temporary file: %w", name, err), file.Close())
	}
	return &fileSource{file, name, keyPrefix}, nil
}

type fileSource struct {
	file            *os.File
	name, keyPrefix string
}

func (s *fileSource) Close() error { return s.file.Close() }

func (s *fileSource) readPairs(ctx context.Context, digest, _ io.Writer) iter.Seq2[*pair, error] {
	records := splitRecords(io.TeeReader(io.NewSectionReader(s.file, 0, math.MaxInt64), digest))
	return func(yield func(*pair, error) bool) {
		isInsideExport := false
		for parsed, err := range mapInOrder(ctx, records, 4*runtime.GOMAXPROCS(0), s.prepareParse) {
			switch {
			case err != nil:
				yield(nil, fmt.Errorf("%s: %w", s.name, err))
				return
			case parsed.isMarker():
				isInsideExport = !parsed.marker.IsComplete
			case !yield(parsed, nil):
				return
			}
		}
		if isInsideExport {
			yield(nil, fmt.Errorf("%s is a truncated export: its last line is missing; to import it anyway, remove its first line", s.name))
		}
	}
}

func (s *fileSource) prepareParse(record rawRecord) job[*pair] {
	return job[*pair]{int64(len(record.text)), func() (*pair, error) {
		parsed, err := parsePair(record.text, s.keyPrefix)
		if err != nil {
			return nil, newLineError(record.lineNumber, err)
		}
		return parsed, nil
	}}
}

// directorySource has a key for each regular file. It follows no symbolic link, so it reads nothing outside the tree.
type directorySource struct {
	root, keyPrefix string
}

func (s *directorySource) Close() error { return nil }

func (s *directorySource) readPairs(ctx context.Context, digest, messages io.Writer) iter.Seq2[*pair, error] {
	return func(yield func(*pair, error) bool) {
		err := filepath.WalkDir(s.root, func(path string, entry fs.DirEntry, err error) error {
			if err := errors.Join(err, ctx.Err()); err != nil || entry.IsDir() {
				return err
			}
			if !entry.Type().IsRegular() {
				fmt.Fprintf(messages, "skipping %s: not a regular file\n", display.Quote(path))
				return nil
			}
			next, err := s.describeFile(path, entry, digest)
			if err == nil && !yield(next, nil) {
				return filepath.SkipAll
			}
			return err
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

func (s *directorySource) describeFile(path string, entry fs.DirEntry, digest io.Writer) (*pair, error) {
	information, err := entry.Info()
	if err != nil {
		return nil, err
	}
	relativePath, err := filepath.Rel(s.root, path)
	if err != nil {
		return nil, err
	}
	next := &pair{
		key: s.keyPrefix + filepath.ToSlash(relativePath), path: path, sizeBytes: information.Size(),
		options: client.PutOptions{ContentType: mime.TypeByExtension(filepath.Ext(path))},
	}
	if err := next.checkLimits(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	fmt.Fprintf(digest, "%q %d %d\n", next.key, next.sizeBytes, information.ModTime().UnixNano())
	return next, nil
}
