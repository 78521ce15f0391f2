package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"mime"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
)

// directorySource has a key for each selected regular file. It follows no symbolic link, so it reads nothing outside
// the tree.
//
// A pattern selects a path, and all that is below it. An exclusion wins. A hidden file or directory needs an inclusion
// that spells its leading dot, so that "**" publishes no ".env". Inclusions leave out all other files.
type directorySource struct {
	root, keyPrefix        string
	inclusions, exclusions []string
	// irregularPaths has those that are neither a file nor a directory, such as symbolic links.
	irregularPaths map[string]bool
}

func newDirectorySource(options ImportOptions) (source, error) {
	if options.Format != "" {
		return nil, fmt.Errorf("--format describes a file, but %s is a directory", options.Path)
	}
	root, rootErr := filepath.EvalSymlinks(options.Path)
	inclusions, inclusionErr := anchorPatterns(options.Include)
	exclusions, exclusionErr := anchorPatterns(options.Exclude)
	return &directorySource{root, options.Prefix, inclusions, exclusions, map[string]bool{}}, errors.Join(rootErr, inclusionErr, exclusionErr)
}

// anchorPatterns makes patterns relative to the root. As in .gitignore, one without an inner slash matches at any depth.
func anchorPatterns(patterns []string) (anchored []string, err error) {
	for _, pattern := range patterns {
		text := strings.TrimRight(pattern, "/")
		if text == "" || !doublestar.ValidatePattern(text) {
			return nil, fmt.Errorf("pattern is %q; expected a glob such as *.map or assets/**", pattern)
		}
		if !strings.Contains(text, "/") {
			text = "**/" + text
		}
		anchored = append(anchored, strings.TrimPrefix(strings.TrimPrefix(text, "./"), "/"))
	}
	return anchored, nil
}

func isHidden(name string) bool { return strings.HasPrefix(name, ".") && name != ".well-known" }

// matchesPath reports whether pattern matches relativePath or a directory above it.
func matchesPath(pattern, relativePath string) bool {
	return doublestar.MatchUnvalidated(pattern, relativePath) || doublestar.MatchUnvalidated(pattern+"/**", relativePath)
}

// spellsHiddenName reports whether a segment of pattern starts with a dot and matches name.
func spellsHiddenName(pattern, name string) bool {
	return slices.ContainsFunc(strings.Split(pattern, "/"), func(segment string) bool {
		isMatch, _ := doublestar.Match(segment, name) // A slash within braces leaves an invalid segment.
		return isMatch && strings.HasPrefix(segment, ".")
	})
}

// selectPath reports whether a file is imported or a directory is entered, and whether only a hidden name prevents it.
func (s *directorySource) selectPath(relativePath string, isDirectory bool) (isSelected, isSkippedAsHidden bool) {
	if slices.ContainsFunc(s.exclusions, func(pattern string) bool { return matchesPath(pattern, relativePath) }) {
		return false, false
	}
	hiddenNames := slices.DeleteFunc(strings.Split(relativePath, "/"), func(name string) bool { return !isHidden(name) })
	if len(s.inclusions) == 0 {
		return len(hiddenNames) == 0, len(hiddenNames) > 0
	}
	for _, pattern := range s.inclusions {
		if isDirectory || matchesPath(pattern, relativePath) {
			if !slices.ContainsFunc(hiddenNames, func(name string) bool { return !spellsHiddenName(pattern, name) }) {
				return true, false
			}
			isSkippedAsHidden = true
		}
	}
	return false, isSkippedAsHidden
}

// coversKey reports whether a file for key would be imported. It requires a finished readPairs.
func (s *directorySource) coversKey(key string) bool {
	relativePath := strings.TrimPrefix(key, s.keyPrefix)
	for index, character := range relativePath + "/" {
		if character == '/' && s.irregularPaths[relativePath[:index]] {
			return false
		}
	}
	isSelected, _ := s.selectPath(relativePath, false)
	return isSelected
}

func (s *directorySource) Close() error { return nil }

func (s *directorySource) readPairs(ctx context.Context, digest, messages io.Writer) iter.Seq2[*pair, error] {
	return func(yield func(*pair, error) bool) {
		hasSelected, hasSkipped := false, false
		unmatchedPatterns := slices.Concat(s.inclusions, s.exclusions)
		err := filepath.WalkDir(s.root, func(path string, entry fs.DirEntry, err error) error {
			relativePath, relativeErr := filepath.Rel(s.root, path)
			if err := errors.Join(err, relativeErr, ctx.Err()); err != nil || relativePath == "." {
				return err
			}
			relativePath = filepath.ToSlash(relativePath)
			unmatchedPatterns = slices.DeleteFunc(unmatchedPatterns, func(pattern string) bool { return matchesPath(pattern, relativePath) })
			if !entry.IsDir() && !entry.Type().IsRegular() {
				s.irregularPaths[relativePath] = true
			}
			isSelected, isSkippedAsHidden := s.selectPath(relativePath, entry.IsDir())
			hasSkipped = hasSkipped || !isSelected
			if isSkippedAsHidden {
				fmt.Fprintf(messages, "skipping %s: hidden; --include selects it\n", display.Quote(path))
			}
			switch {
			case !isSelected && entry.IsDir():
				return filepath.SkipDir
			case !isSelected || entry.IsDir():
				return nil
			case !entry.Type().IsRegular():
				fmt.Fprintf(messages, "skipping %s: not a regular file\n", display.Quote(path))
				return nil
			}
			next, err := s.describeFile(path, relativePath, entry, digest)
			hasSelected = true
			if err == nil && !yield(next, nil) {
				unmatchedPatterns = nil
				return filepath.SkipAll
			}
			return err
		})
		if err == nil && hasSkipped && !hasSelected {
			err = fmt.Errorf("every file of %s is hidden, excluded or not included", s.root)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		for _, pattern := range unmatchedPatterns {
			fmt.Fprintf(messages, "no path matches the pattern %q\n", pattern)
		}
	}
}

func (s *directorySource) describeFile(path, relativePath string, entry fs.DirEntry, digest io.Writer) (*pair, error) {
	information, err := entry.Info()
	if err != nil {
		return nil, err
	}
	next := &pair{
		key: s.keyPrefix + relativePath, path: path, sizeBytes: information.Size(),
		options: client.PutOptions{ContentType: mime.TypeByExtension(filepath.Ext(path))},
	}
	if err := next.checkLimits(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	fmt.Fprintf(digest, "%q %d\n", next.key, next.sizeBytes)
	return next, nil
}
