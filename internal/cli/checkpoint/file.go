package checkpoint

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/internal/platform/fileutil"
)

const formatVersion = 1

// snapshot is the first line of a file.
type snapshot struct {
	FormatVersion int `json:"format_version"`
	*Progress     `json:",inline"`
	// ReservedCount bounds the indexes of the puts after this snapshot. It is 0 if the run has ended.
	ReservedCount int64 `json:"reserved_count,omitzero"`
}

// getBootLine returns the second line of a file. If a reader finds its own there,
// the kernel that took the appends is still running and has them all. It is nil on a system without a boot id.
var getBootLine = sync.OnceValue(func() []byte {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil
	}
	return encodeLine(map[string]string{"boot_id": string(bytes.TrimSpace(bootID))})
})

// logFile has a snapshot, a boot id, and the changes since the snapshot, as JSON Lines.
type logFile struct {
	path   string
	lock   *os.File
	output *os.File
	// err is the failure after which the file takes no appends, because its last line may be incomplete.
	err error
}

func encodeLine(value any) []byte {
	encoded, _ := json.Marshal(value) // Keys are UTF-8, and the types are fixed.
	return append(encoded, '\n')
}

func (f *logFile) getLockPath() string { return f.path + ".lock" }

// acquireLock leaves a directory without write access to the first snapshot, which reports it.
func (f *logFile) acquireLock() (err error) {
	if err = fileutil.MakeDirectory(filepath.Dir(f.path)); err == nil {
		f.lock, err = fileutil.OpenExclusive(f.getLockPath())
	}
	if err != nil && fileutil.Exists(f.getLockPath()) {
		return fmt.Errorf("the same command may be running already: %w", err)
	}
	return nil
}

func (f *logFile) releaseLock() {
	_ = f.output.Close() // Close accepts nil.
	if f.lock != nil {
		_ = os.Remove(f.getLockPath())
		_ = f.lock.Close()
	}
}

func (f *logFile) isAbsent() bool { return !fileutil.Exists(f.path) }

func (f *logFile) readProgress(progress *Progress) error {
	if f.isAbsent() {
		return nil
	}
	encoded, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	firstLine, rest, _ := bytes.Cut(encoded, []byte("\n"))
	saved := snapshot{Progress: progress}
	if err := json.Unmarshal(firstLine, &saved); err != nil {
		return err
	}
	if saved.FormatVersion != formatVersion {
		return fmt.Errorf("format_version is %d; expected %d", saved.FormatVersion, formatVersion)
	}
	if saved.ReservedCount == 0 {
		return nil
	}
	bootLine, rest, _ := bytes.Cut(rest, []byte("\n"))
	isComplete := string(bootLine)+"\n" == string(getBootLine())
	for line := range bytes.Lines(rest) {
		var next change
		if json.Unmarshal(line, &next) != nil || next.Index < 0 || next.Index >= saved.ReservedCount {
			isComplete = isComplete && !bytes.HasSuffix(line, []byte("\n")) // A failed append permitted no put.
			break
		}
		progress.applyChange(next)
	}
	if !isComplete {
		progress.startRecords(saved.ReservedCount)
		for index := range progress.Pending {
			progress.Pending[index] = Attempt{MayHaveApplied: true} // A lost line may have had a later token.
		}
	}
	return nil
}

func (f *logFile) writeSnapshot(progress *Progress, reservedCount int64) error {
	_ = f.output.Close()
	f.output = nil
	// One rename publishes both lines, because a snapshot without the boot id reads as a power loss.
	content := append(encodeLine(snapshot{formatVersion, progress, reservedCount}), cmp.Or(string(getBootLine()), "{}\n")...)
	f.err = renameio.WriteFile(f.path, content, 0o600)
	if f.err == nil {
		f.err = fileutil.SyncDirectory(filepath.Dir(f.path))
	}
	if f.err == nil {
		f.output, f.err = os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	}
	return f.wrapError()
}

func (f *logFile) appendLine(line []byte) error {
	if f.err == nil {
		_, f.err = f.output.Write(line)
	}
	return f.wrapError()
}

func (f *logFile) wrapError() error {
	if f.err != nil {
		return fmt.Errorf("write the checkpoint: %w", f.err)
	}
	return nil
}
