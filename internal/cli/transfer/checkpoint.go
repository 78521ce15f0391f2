package transfer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const checkpointInterval = time.Second

// checkpoint records how many keys at the start of an import's input are finished. The file's name is a fingerprint
// of the tenant and the content, so a changed input starts from the beginning. Losing the file costs only time.
// The file has a synced JSON value, followed by one per key that has finished since. The last complete one counts.
type checkpoint struct {
	FormatVersion int   `json:"format_version"`
	FinishedCount int64 `json:"finished_count"`
	// LastKey and LastVersion are those of the last finished put.
	LastKey     string `json:"last_key"`
	LastVersion uint64 `json:"last_version,string"`
	// MayHaveLostPuts means that a restore or a loss of entries since the first put cannot be ruled out.
	MayHaveLostPuts bool `json:"may_have_lost_puts"`

	path      string
	file      *os.File // nil until a save has succeeded
	savedAt   time.Time
	messages  io.Writer
	hasFailed bool
}

func openCheckpoint(options ImportOptions, digest []byte) *checkpoint {
	directory := options.CheckpointDirectory
	if directory == "" {
		cacheDirectory, err := os.UserCacheDir()
		if err != nil {
			cacheDirectory = os.TempDir()
		}
		directory = filepath.Join(cacheDirectory, "certkv")
	}
	opened := &checkpoint{path: filepath.Join(directory, "import-"+options.computeFingerprint(digest)+".json"), messages: options.Messages}
	encoded, err := os.ReadFile(opened.path)
	for decoder := json.NewDecoder(bytes.NewReader(encoded)); err == nil; {
		err = decoder.Decode(opened)
	}
	if options.IsRestart || opened.FormatVersion != formatVersion {
		return &checkpoint{FormatVersion: formatVersion, path: opened.path, messages: opened.messages}
	}
	return opened
}

func (c *checkpoint) advance(result recordResult) {
	if version := result.version; version != 0 {
		if c.LastVersion != 0 && c.LastVersion>>wire.GenerationNumberShift != version>>wire.GenerationNumberShift {
			c.MayHaveLostPuts = true
		}
		c.LastKey, c.LastVersion = result.pair.key, version
	}
	c.FinishedCount++
	if time.Since(c.savedAt) >= checkpointInterval {
		c.save()
	} else if c.file != nil {
		_ = json.NewEncoder(c.file).Encode(c) // The next save reports a lasting failure.
	}
}

// save reports only its first failure, and the import continues.
func (c *checkpoint) save() {
	c.closeFile()
	encoded, err := json.Marshal(c)
	if err == nil {
		err = errors.Join(os.MkdirAll(filepath.Dir(c.path), 0o700), renameio.WriteFile(c.path, encoded, 0o600))
	}
	if err == nil {
		c.file, err = os.OpenFile(c.path, os.O_WRONLY|os.O_APPEND, 0)
	}
	if err != nil && !c.hasFailed {
		fmt.Fprintf(c.messages, "an interrupted import will start from the beginning: %v\n", err)
	}
	c.savedAt, c.hasFailed = time.Now(), err != nil
}

func (c *checkpoint) closeFile() {
	_ = c.file.Close() // Close accepts nil.
	c.file = nil
}

func (c *checkpoint) remove() error {
	if err := os.Remove(c.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
