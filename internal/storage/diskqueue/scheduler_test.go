package diskqueue

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// modelDisk serves one byte per nanosecond in the order of arrival, and is used inside a synctest bubble.
type modelDisk struct {
	Scheduler
	device      chan struct{}
	servedBytes [Background + 1]int
}

func (d *modelDisk) transferBytes(class Class, data []byte) {
	_, _ = d.Transfer(class, func(slice []byte, _ int64) (int, error) {
		d.device <- struct{}{}
		time.Sleep(time.Duration(len(slice)))
		d.servedBytes[class] += len(slice)
		<-d.device
		return len(slice), nil
	}, data, 0)
}

// runLoad runs 8 streams of each of classes for a second, beside one caller of urgent reads.
func runLoad(classes ...Class) (servedBytes [Background + 1]int, maxUrgentLatency time.Duration) {
	disk, data := &modelDisk{device: make(chan struct{}, 1)}, make([]byte, 25<<20)
	deadline := time.Now().Add(time.Second)
	for index := range 8 * len(classes) {
		go func() {
			for time.Sleep(time.Nanosecond); time.Now().Before(deadline); {
				disk.transferBytes(classes[index%len(classes)], data)
			}
		}()
	}
	for start := time.Now(); start.Before(deadline); start = time.Now() {
		disk.transferBytes(Urgent, data[:4096])
		maxUrgentLatency = max(maxUrgentLatency, time.Since(start))
	}
	disk.device <- struct{}{}
	servedBytes = disk.servedBytes
	<-disk.device
	time.Sleep(time.Minute)
	return servedBytes, maxUrgentLatency
}

func TestUrgentReadWaitsForOneWindowAndBackgroundKeepsItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served, latency := runLoad(Bulk, Background)
		require.LessOrEqual(t, latency, time.Duration(windowBytes+4096))
		require.InDelta(t, 750e6, served[Bulk], 20e6)
		require.InDelta(t, 250e6, served[Background], 20e6)
	})
}

func TestOneClassGetsTheWholeDisk(t *testing.T) {
	for _, class := range []Class{Bulk, Background} {
		synctest.Test(t, func(t *testing.T) {
			served, _ := runLoad(class)
			require.InDelta(t, 1e9, served[class], 20e6)
		})
	}
}

func TestTransferUsesSmallSlicesOnlyAfterAnUrgentOperation(t *testing.T) {
	var scheduler Scheduler
	content := make([]byte, 4<<20+100)
	rand.Read(content)
	countCalls := func() (callCount int) {
		actual := make([]byte, 4<<20+4096)
		count, err := scheduler.Transfer(Bulk, func(slice []byte, offset int64) (int, error) {
			callCount++
			return bytes.NewReader(content).ReadAt(slice, offset)
		}, actual, 10)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, content[10:], actual[:count])
		return callCount
	}
	require.Equal(t, 1, countCalls())
	scheduler.RecordUrgent()
	require.Equal(t, 4<<20/sliceBytes, countCalls())
	for range contentionBytes / len(content) {
		countCalls()
	}
	require.Equal(t, 1, countCalls())
}

func TestTryStartKeepsToSlicesAndTheWindow(t *testing.T) {
	var scheduler Scheduler
	tryStart := func(class Class, byteCount int, isExpected bool) func() {
		finish, isAdmitted := scheduler.TryStart(class, byteCount)
		require.Equal(t, isExpected, isAdmitted, "class=%d byteCount=%d", class, byteCount)
		return finish
	}
	tryStart(Urgent, 1, true)()
	tryStart(Bulk, 2*sliceBytes, false)
	tryStart(Bulk, sliceBytes, true)
	finish := tryStart(Bulk, sliceBytes, true)
	tryStart(Bulk, sliceBytes, false)
	tryStart(Urgent, 1, true)()
	finish()
	tryStart(Bulk, sliceBytes, true)
}
