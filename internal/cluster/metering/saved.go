package metering

import (
	"crypto/sha512"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

const (
	// layoutVersion must change with the memory layout of savedCounts.
	layoutVersion = 4
	bootIDPath    = "/proc/sys/kernel/random/boot_id"
	pageBytes     = int64(unsafe.Sizeof(slotPage{}))
	// The file has a savedCounts, and from pagesOffset on the pages of overflow slots.
	pagesOffset = (int64(unsafe.Sizeof(savedCounts{})) + pageBytes - 1) / pageBytes * pageBytes

	// A killed process keeps its lock until the kernel has freed its memory.
	lockTimeout       = 10 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

// readProcessStart returns nil if the boot id or the clock is unreadable.
func readProcessStart() *wire.ProcessStart {
	var now unix.Timespec
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) != nil {
		return nil
	}
	return &wire.ProcessStart{BootIdHash: xxhash.Sum64(bootID), MonotonicNs: now.Nano()}
}

// KeepInFile moves the meter's state to the file at path, and adopts the counts that an earlier process left there.
// It must precede any other call. It fails with fileutil.ErrInUse if that process has not ended within lockTimeout.
// After another error, the meter works without the file.
func (m *Meter) KeepInFile(path string) error {
	file, err := waitForLock(path)
	if err != nil {
		return err
	}
	saved, pages, err := mapCounts(file)
	if err != nil {
		return errors.Join(fmt.Errorf("map %s: %w", path, err), file.Close())
	}
	m.saved, m.slots.primary = saved, &saved.slots
	m.adoptCounts(pages)
	isFull := false
	m.slots.allocatePage = func() *slotPage {
		if !isFull {
			if page, err := addPage(file, len(m.slots.pages)); err == nil {
				return page
			}
		}
		isFull = true // A later page would follow a hole.
		return new(slotPage)
	}
	return nil
}

// GetDamagedRecordCount returns the number of slots and rows that KeepInFile has discarded for their checksums.
func (m *Meter) GetDamagedRecordCount() int { return m.damagedRecordCount }

func (m *Meter) adoptCounts(pages []*slotPage) {
	rows, isUsable := m.loadReportRows()
	if !isUsable {
		m.saved.ledger.store(ledger{}) // A kill then repeats what follows.
	}
	current := m.saved.ledger.load()
	repairSlots := func(slots []slot) {
		for index := range slots {
			if !isUsable {
				slots[index] = slot{}
			} else if !slots[index].repair() {
				slots[index].store(slotState{reportNumber: uint32(current.reportNumber)})
				m.damagedRecordCount++
			}
		}
	}
	repairSlots(m.saved.slots[:])
	for _, page := range pages {
		repairSlots(page[:])
		m.slots.appendPage(page)
	}
	if !isUsable {
		m.saved.ledger.store(ledger{fileStartNs: m.processStart.GetMonotonicNs()})
	} else if current.pending.sequence != 0 {
		m.completeReport(rows)
	}
	m.dueIndexes = m.listSlotsWithCounts(func(uint64) bool { return true })
	m.hasAdoptedCounts = len(m.dueIndexes) > 0
}

// loadReportRows returns the intact rows of the pending report. The slots are not usable if the file is new, or if
// damage hides which of their counts a report has.
func (m *Meter) loadReportRows() (rows []reportRow, isUsable bool) {
	if !m.saved.ledger.repair() {
		m.damagedRecordCount++
		return nil, false
	}
	current := m.saved.ledger.load()
	for _, row := range m.saved.rows[:current.pending.rowCount] {
		if row.isIntact() && row.value.reportNumber == current.reportNumber {
			rows = append(rows, row.value)
		} else {
			m.damagedRecordCount++
		}
	}
	return rows, current.fileStartNs != 0 && (current.pending.isSubtracted || len(rows) == int(current.pending.rowCount))
}

func waitForLock(path string) (*os.File, error) {
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryInterval) {
		if file, err := fileutil.OpenExclusive(path); !errors.Is(err, fileutil.ErrInUse) || time.Now().After(deadline) {
			return file, err
		}
	}
}

// mapCounts never removes the mappings, which also hold the file's lock until the process ends.
func mapCounts(file *os.File) (*savedCounts, []*slotPage, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, nil, err
	}
	// The fingerprint covers the boot id, because a power loss can bring back counts that were reported.
	expected := sha512.Sum512(append(bootID, layoutVersion))
	content, err := io.ReadAll(file)
	if err != nil || int64(len(content)) < pagesOffset || [sha512.Size]byte(content) != expected {
		content = make([]byte, pagesOffset)
		if err := file.Truncate(0); err != nil {
			return nil, nil, err
		}
		// Written zeros reserve the space. A store to a hole on a full filesystem would raise SIGBUS.
		if _, err := file.WriteAt(content, 0); err != nil {
			return nil, nil, err
		}
	}
	memory, err := mapRange(file, 0, int64(len(content))/pageBytes*pageBytes)
	if err != nil {
		return nil, nil, err
	}
	var pages []*slotPage
	for offset := pagesOffset; offset < int64(len(memory)); offset += pageBytes {
		pages = append(pages, (*slotPage)(unsafe.Pointer(&memory[offset])))
	}
	saved := (*savedCounts)(unsafe.Pointer(&memory[0]))
	saved.fingerprint = expected
	return saved, pages, nil
}

func addPage(file *os.File, pageIndex int) (*slotPage, error) {
	offset := pagesOffset + int64(pageIndex)*pageBytes
	if _, err := file.WriteAt(make([]byte, pageBytes), offset); err != nil {
		return nil, err
	}
	memory, err := mapRange(file, offset, pageBytes)
	if err != nil {
		return nil, err
	}
	return (*slotPage)(unsafe.Pointer(&memory[0])), nil
}

func mapRange(file *os.File, offset, length int64) ([]byte, error) {
	return unix.Mmap(int(file.Fd()), offset, int(length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}
