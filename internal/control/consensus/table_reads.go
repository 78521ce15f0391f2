package consensus

import (
	"errors"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// tableReadMonitor reports every failed read of a table. Pebble reports only invalid contents as corruption, and
// returns a short read or EIO to the one reader that met it. Each access to the disk is also a wait of gate.
type tableReadMonitor struct {
	vfs.FS
	reportDamage func(path string, err error)
	sizes        tableSizes
	gate         *eventloop.WaitGate
}

func (m *tableReadMonitor) Unwrap() vfs.FS { return m.FS }

func (m *tableReadMonitor) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	m.gate.BeginWait()
	defer m.gate.EndWait()
	file, err := m.FS.Open(path, options...)
	if !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	if err == nil {
		if err = m.sizes.checkFile(m.PathBase(path), file); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		m.reportError(path, err)
		return nil, err
	}
	return &monitoredTable{file, m, path}, nil
}

func (m *tableReadMonitor) reportError(path string, err error) {
	if !isResourceShortage(err) {
		m.reportDamage(path, err)
	}
}

// isResourceShortage reports the only read errors that say nothing about the file.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

type monitoredTable struct {
	vfs.File
	monitor *tableReadMonitor
	path    string
}

func (t *monitoredTable) Prefetch(offset, length int64) error {
	t.monitor.gate.BeginWait()
	defer t.monitor.gate.EndWait()
	return t.File.Prefetch(offset, length)
}

func (t *monitoredTable) ReadAt(data []byte, offset int64) (int, error) {
	t.monitor.gate.BeginWait()
	defer t.monitor.gate.EndWait()
	count, err := t.File.ReadAt(data, offset)
	if count < len(data) {
		t.monitor.reportError(t.path, err)
	}
	return count, err
}
