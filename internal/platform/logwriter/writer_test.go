package logwriter

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination bytes.Buffer
		_, _ = New(&destination).Write([]byte("record\n"))
		require.Equal(t, "record\n", destination.String())
	})
}

func TestBlockedDestinationCostsOneTimeoutAndBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := io.Pipe()
		writer, record, startTime := New(destination), make([]byte, maxQueuedBytes/4), time.Now()
		for range 12 {
			_, _ = writer.Write(record)
		}
		require.Equal(t, writeTimeout, time.Since(startTime))
		time.AfterFunc(time.Second, func() { _ = destination.Close() })
		written, err := io.ReadAll(source)
		require.NoError(t, err)
		require.Regexp(t, `^\{.*"count":7\}\n$`, string(written[5*len(record):]))
	})
}
