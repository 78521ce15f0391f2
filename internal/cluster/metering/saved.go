package metering

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

const (
	// layoutVersion must change with the memory layout of savedCounts.
	layoutVersion  = 3
	bootIDPath     = "/proc/sys/kernel/random/boot_id"
	maxReportBytes = (TargetRowCount + 1) * 6 * binary.MaxVarintLen64
)

// savedCounts is the content of a mapped file, which outlives a killed process. Counts leave the slots before they
// enter the report, so a kill between the two loses them, and none is in both.
type savedCounts struct {
	// fingerprint covers the boot id, because a power loss can bring back counts that were reported.
	fingerprint             [sha256.Size]byte
	reportSize              atomic.Uint64
	acknowledgedIncarnation atomic.Uint64
	acknowledgedSequence    atomic.Uint64 // 0 if the totals may have another last report
	reportChecksum          atomic.Uint64
	slots                   [slotCount]meterSlot // aligned to cache lines
	report                  [maxReportBytes]byte
	fileStartNs             atomic.Int64 // see wire.RequestReport
}

// readProcessStart returns nil if the boot id or the clock is unreadable.
func readProcessStart() *wire.ProcessStart {
	var now unix.Timespec
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) != nil {
		return nil
	}
	return &wire.ProcessStart{BootIdHash: xxhash.Sum64(bootID), MonotonicNs: now.Nano()}
}

func computeChecksum(row *Row) uint64 {
	return xxhash.Sum64(unsafe.Slice((*byte)(unsafe.Pointer(row)), unsafe.Sizeof(*row)))
}

// storeReport also sets the report's PreviousIncarnation and, if hasAdoptedCounts is set, its PreviousSequence or FileStartNs.
func (s *savedCounts) storeReport(report *wire.RequestReport, hasAdoptedCounts bool) {
	if s == nil {
		return
	}
	report.PreviousIncarnation = s.acknowledgedIncarnation.Load()
	if hasAdoptedCounts {
		if report.PreviousSequence = s.acknowledgedSequence.Load(); report.PreviousSequence == 0 {
			report.FileStartNs = s.fileStartNs.Load()
		}
	}
	if size, err := report.MarshalToVT(s.report[:]); err == nil {
		s.reportChecksum.Store(xxhash.Sum64(s.report[:size]))
		s.reportSize.Store(uint64(size))
	}
}

func (s *savedCounts) acknowledgeReport(report *wire.RequestReport) {
	if s == nil {
		return
	}
	sequence := report.Sequence
	if report.IsInherited && report.PreviousIncarnation == 0 { // The leader may have answered without adding it.
		sequence = 0
	}
	s.acknowledgedIncarnation.Store(report.Incarnation)
	s.acknowledgedSequence.Store(sequence)
	s.reportSize.Store(0)
}

// loadReport returns nil if the report is damaged. reportSize must not be 0.
func (s *savedCounts) loadReport() *wire.RequestReport {
	size, report := s.reportSize.Load(), &wire.RequestReport{IsInherited: true}
	if size > maxReportBytes || xxhash.Sum64(s.report[:size]) != s.reportChecksum.Load() || report.UnmarshalVT(s.report[:size]) != nil {
		return nil
	}
	return report
}

// KeepInFile moves the meter's state to the file at path, and adopts the counts that an earlier process left there.
// It must precede any other call. After an error, the meter works without the file.
func (m *Meter) KeepInFile(path string) error {
	saved, err := mapCounts(path)
	if err != nil {
		return fmt.Errorf("map %s: %w", path, err)
	}
	m.saved, m.slots = saved, &saved.slots
	saved.fileStartNs.CompareAndSwap(0, m.processStart.GetMonotonicNs())
	for index := range m.slots {
		slot := &m.slots[index]
		slot.mutex = sync.Mutex{} // The killed process may have held the mutex.
		switch {
		case slot.row.Counts == (Counts{}):
		case slot.checksum != computeChecksum(&slot.row):
			slot.row = Row{}
			m.damagedRecordCount++
		default:
			m.hasAdoptedCounts = true
			m.hasCounts[findPartition(slot.row.TenantID)].Store(true)
		}
	}
	if saved.reportSize.Load() > 0 {
		if m.pending = saved.loadReport(); m.pending == nil {
			// The totals may have the damaged report, so the file counts as new.
			saved.fileStartNs.Store(m.processStart.GetMonotonicNs())
			saved.acknowledgedSequence.Store(0)
			saved.reportSize.Store(0)
			m.damagedRecordCount++
		}
	}
	return nil
}

// GetDamagedRecordCount returns the number of slots and reports that KeepInFile has discarded for their checksum.
func (m *Meter) GetDamagedRecordCount() int { return m.damagedRecordCount }

// mapCounts never removes the mapping, which also holds the file's lock until the process ends.
func mapCounts(path string) (*savedCounts, error) {
	const fileSize = int(unsafe.Sizeof(savedCounts{}))
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	file, err := fileutil.OpenExclusive(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	expected := sha256.Sum256(append(bootID, layoutVersion))
	content := make([]byte, fileSize)
	if _, err := file.ReadAt(content, 0); err != nil || [sha256.Size]byte(content) != expected {
		clear(content)
		// Written zeros reserve the space. A store to a hole on a full filesystem would raise SIGBUS.
		if _, err := file.WriteAt(content, 0); err != nil {
			return nil, err
		}
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	saved := (*savedCounts)(unsafe.Pointer(&memory[0]))
	saved.fingerprint = expected
	return saved, nil
}
