package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	// A scan of 900 GB takes 30 hours at this rate, and 10 days at the minimum share.
	scrubBytesPerSecond = 8 << 20
	minScrubShare       = 1.0 / 8
	// The pause between scans is the reconcile interval, or defaultScrubPause if the settings have none.
	defaultScrubPause = time.Hour

	scrubCursorName         = "scrub.json"
	scrubCursorVersion      = 1
	scrubCursorSaveInterval = time.Minute
)

// scrubCursor lets a scan continue after a restart. Losing it only repeats work.
type scrubCursor struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Cursor        uint32 `json:"cursor"`
	// PauseStart keeps frequent restarts from postponing the next scan.
	PauseStart time.Time `json:"pause_start"`
}

// scrubber re-hashes every stored copy, again and again. The store reports the corrupt ones for repair.
type scrubber struct {
	process        *process
	path           string
	cursor         uint32 // not 0 while a scan is unfinished
	savedCursor    uint32
	lastScanEnd    time.Time
	isPauseUnsaved bool
	lastSaveTime   time.Time
	budgetBytes    float64
}

func newScrubber(p *process) *scrubber {
	s := &scrubber{process: p, path: filepath.Join(p.options.DataDirectory, scrubCursorName), lastScanEnd: time.Now()}
	if err := s.loadCursor(); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			p.Logger.Warn("ignored the scrub cursor", "path", s.path, "error", err)
		}
		s.isPauseUnsaved = true
	}
	return s
}

func (s *scrubber) loadCursor() error {
	encoded, err := os.ReadFile(s.path)
	if err != nil {
		return err
	}
	var saved scrubCursor
	if err := json.Unmarshal(encoded, &saved); err != nil {
		return err
	}
	if clusterID := s.process.Identity.ClusterID.String(); saved.FormatVersion != scrubCursorVersion || saved.ClusterID != clusterID {
		return fmt.Errorf("format_version is %d and cluster_id is %s, expected %d and %s", saved.FormatVersion, saved.ClusterID, scrubCursorVersion, clusterID)
	}
	s.cursor, s.savedCursor = saved.Cursor, saved.Cursor
	s.lastScanEnd = s.lastScanEnd.Add(-max(time.Since(saved.PauseStart), 0))
	return nil
}

func (s *scrubber) saveCursor() {
	s.lastSaveTime = time.Now()
	if s.cursor == s.savedCursor && !s.isPauseUnsaved {
		return
	}
	encoded, err := json.Marshal(scrubCursor{scrubCursorVersion, s.process.Identity.ClusterID.String(), s.cursor, s.lastScanEnd})
	if err == nil {
		err = renameio.WriteFile(s.path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(s.path)))
	}
	if err != nil {
		s.process.Logger.Warn("cannot save the scrub cursor", "path", s.path, "error", err)
		return
	}
	s.savedCursor, s.isPauseUnsaved = s.cursor, false
}

func (s *scrubber) scrubIfDue(ctx context.Context) {
	pause := time.Duration(s.process.Maps.Get().Settings.GetReconcileIntervalMs()) * time.Millisecond
	if pause == 0 {
		pause = defaultScrubPause
	}
	if s.cursor == 0 && time.Since(s.lastScanEnd) < pause {
		if time.Since(s.lastSaveTime) >= scrubCursorSaveInterval {
			s.saveCursor()
		}
		return
	}
	s.lastSaveTime = time.Now()
	err := s.process.store.Scrub(s.cursor, func(result segment.ScrubResult) error { return s.recordCopy(ctx, result) })
	if ctx.Err() == nil {
		if err != nil {
			s.process.Logger.Warn("scrub failed", "cursor", s.cursor, "error", err)
		}
		s.cursor, s.lastScanEnd, s.isPauseUnsaved = 0, time.Now(), true
	}
	s.saveCursor()
}

// recordCopy sleeps in whole seconds, so that a node that only scrubs wakes up rarely.
func (s *scrubber) recordCopy(ctx context.Context, result segment.ScrubResult) error {
	s.process.scrubbedBytes.Add(int64(result.Size))
	s.cursor = result.Cursor
	s.budgetBytes -= float64(result.Size + reconcile.BodyOverheadBytes)
	for s.budgetBytes < 0 && pace.Sleep(ctx, time.Second) {
		s.budgetBytes += scrubBytesPerSecond * max(s.process.budget.UseShare(budget.Normal, time.Now()), minScrubShare)
		if time.Since(s.lastSaveTime) >= scrubCursorSaveInterval {
			s.saveCursor()
		}
	}
	return ctx.Err()
}
