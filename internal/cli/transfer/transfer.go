// Package transfer imports and exports a tenant's keys through the public client.
package transfer

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"

	"github.com/corvane/certkv/internal/cli/display"
)

const (
	// DefaultConcurrency is enough requests in flight for the cluster to batch them.
	DefaultConcurrency = 128
	maxConcurrency     = 4096
)

// Options are common to import and export.
type Options struct {
	Path string
	// Prefix selects the keys of an export, and is put before the keys of an import.
	Prefix      string
	Concurrency int
	// IsRestart discards the progress of an interrupted run.
	IsRestart bool
	// Token identifies the tenant, so that one tenant's run is never continued for another.
	Token string
	// Messages receives notices and, if it is a terminal, a progress bar.
	Messages io.Writer
	// isTerminal makes an export escape unprintable characters.
	isTerminal bool
}

func (o Options) validate() error {
	if o.Concurrency < 1 || o.Concurrency > maxConcurrency {
		return fmt.Errorf("concurrency is %d; expected 1 to %d", o.Concurrency, maxConcurrency)
	}
	return nil
}

// computeFingerprint identifies the tenant, the prefix and content, without revealing the token.
func (o Options) computeFingerprint(content []byte) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "certkv transfer %q %q %x", o.Token, o.Prefix, content))
	return hex.EncodeToString(digest[:16])
}

// newProgressBar returns a bar of the keys that remain. A count below 1 means that it is unknown.
func (o Options) newProgressBar(description string, remainingCount int64) *progressbar.ProgressBar {
	if remainingCount < 1 {
		remainingCount = -1
	}
	return progressbar.NewOptions64(remainingCount,
		progressbar.OptionSetWriter(o.Messages), progressbar.OptionSetVisibility(display.IsTerminal(o.Messages)),
		progressbar.OptionSetDescription(description), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetWidth(25),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("keys"), progressbar.OptionClearOnFinish())
}

// yieldAll is an input of a pipeline that never fails.
func yieldAll[Element any](elements []Element) iter.Seq2[Element, error] {
	return func(yield func(Element, error) bool) {
		for _, element := range elements {
			if !yield(element, nil) {
				return
			}
		}
	}
}

// Summary counts the keys of a run.
type Summary struct {
	KeyCount   int64 `json:"key_count"`
	ValueBytes int64 `json:"value_bytes"`
	// ResumedCount is the number of keys that an interrupted run had finished. The other fields exclude them.
	ResumedCount int64 `json:"resumed_count"`
	// ExpiredCount is the number of keys that an import skipped because their expiry had passed.
	ExpiredCount int64 `json:"expired_count"`
	// SupersededCount is the number of records that an import skipped because a later one has their key.
	SupersededCount int64 `json:"superseded_count"`
	// ChangedCount is the number of keys that an interrupted import had finished, and that now differ or are absent.
	ChangedCount int64 `json:"changed_count"`
	// UnchangedCount and DeletedCount are those of an import that deletes.
	UnchangedCount int64 `json:"unchanged_count"`
	DeletedCount   int64 `json:"deleted_count"`
}

// AddSummary shows the result of a run.
func AddSummary(table *display.Table, summary *Summary) {
	table.AddRow("keys", summary.KeyCount)
	table.AddRow("size", humanize.IBytes(uint64(summary.ValueBytes)))
	if summary.UnchangedCount > 0 {
		table.AddRow("skipped as unchanged", summary.UnchangedCount)
	}
	if summary.DeletedCount > 0 {
		table.AddRow("deleted", summary.DeletedCount)
	}
	if summary.ResumedCount > 0 {
		table.AddRow("finished earlier", summary.ResumedCount)
	}
	if summary.ExpiredCount > 0 {
		table.AddRow("skipped as expired", summary.ExpiredCount)
	}
	if summary.SupersededCount > 0 {
		table.AddRow("skipped as superseded", summary.SupersededCount)
	}
	if summary.ChangedCount > 0 {
		table.AddRow("finished earlier, changed since", summary.ChangedCount)
	}
}
