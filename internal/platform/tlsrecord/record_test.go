package tlsrecord

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// connectToLibrary returns a session whose peer is crypto/tls. The peer sends greeting directly after its handshake.
func connectToLibrary(t *testing.T, isClient bool, greeting []byte) (Session, net.Conn, *tls.Conn) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	config := &tls.Config{Certificates: source.TLS.Certificates, InsecureSkipVerify: true, SessionTicketsDisabled: true} //nolint:gosec // Only records are tested.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = connection.Close(), accepted.Close() })
	peer := tls.Client(accepted, config)
	if isClient {
		peer = tls.Server(accepted, config)
	}
	go func() { _, _ = peer.Write(greeting) }()
	session, err := RunHandshake(connection, config, isClient)
	require.NoError(t, err)
	return session, connection, peer
}

func readRecord(t *testing.T, source io.Reader) []byte {
	record := make([]byte, HeaderSize)
	_, err := io.ReadFull(source, record)
	require.NoError(t, err)
	size, err := ParseRecordSize(record)
	require.NoError(t, err)
	record = slices.Concat(record, make([]byte, size-HeaderSize))
	_, err = io.ReadFull(source, record[HeaderSize:])
	require.NoError(t, err)
	return record
}

func TestRecordsAreThoseOfTheLibrary(t *testing.T) {
	data := make([]byte, 300*MaxPlaintextSize+1) // The sequence number passes one byte.
	rand.Read(data[:len(data)/2])                // Zeros must not count as padding.
	for _, isClient := range []bool{true, false} {
		session, connection, peer := connectToLibrary(t, isClient, data)
		t.Log(tls.CipherSuiteName(session.State.CipherSuite))
		var received []byte
		for index := 0; len(received) < len(data); index++ {
			record := readRecord(t, connection)
			spareSize := index%3 - 1
			destination := make([]byte, len(record)-HeaderSize-tagSize+spareSize)
			opened, isInDestination, err := session.Receiving.OpenRecord(destination, record)
			require.NoError(t, err)
			require.Equal(t, spareSize >= 0, isInDestination)
			require.Equal(t, isInDestination, bytes.HasPrefix(destination, opened) && &opened[0] == &destination[0])
			received = append(received, opened...)
		}
		require.True(t, bytes.Equal(data, received), "is_client=%t", isClient)

		go func() { _, _ = connection.Write(session.Sending.AppendRecords(nil, data, isClient)) }()
		clear(received)
		_, err := io.ReadFull(peer, received)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, received), "is_client=%t", isClient)

		require.NoError(t, peer.Close())
		_, _, err = session.Receiving.OpenRecord(nil, readRecord(t, connection))
		require.Equal(t, io.EOF, err)
	}
}

func TestRecordsAreThoseOfTheLibraryWithoutAESHardware(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^TestRecordsAreThoseOfTheLibrary$") //nolint:gosec // It is this test binary.
	command.Env = append(os.Environ(), "GODEBUG=cpu.aes=off")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "TLS_CHACHA20_POLY1305_SHA256")
}

func TestChangedRepeatedAndSkippedRecordsAreRefused(t *testing.T) {
	session, connection, peer := connectToLibrary(t, true, []byte("first"))
	first := readRecord(t, connection)
	_, err := peer.Write([]byte("second"))
	require.NoError(t, err)
	second := readRecord(t, connection)
	openAt := func(sequenceNumber uint64, record []byte) error {
		session.Receiving.sequenceNumber = sequenceNumber
		_, _, err := session.Receiving.OpenRecord(make([]byte, 100), record)
		return err
	}
	require.NoError(t, openAt(0, first))
	require.Error(t, openAt(1, first))
	require.Error(t, openAt(0, second))
	require.Error(t, openAt(0, session.Sending.AppendRecords(nil, []byte("reflected"), false)))
	for index := range first {
		changed := bytes.Clone(first)
		changed[index] ^= 1
		require.Error(t, openAt(0, changed), "index=%d", index)
	}
}

func TestInvalidHeadersAreRefused(t *testing.T) {
	for _, header := range []string{"\x16\x03\x03\x00\x20", "\x17\x03\x03\x00\x10", "\x17\x03\x03\x41\x01"} {
		_, err := ParseRecordSize([]byte(header))
		require.Error(t, err, "header=%q", header)
	}
}
