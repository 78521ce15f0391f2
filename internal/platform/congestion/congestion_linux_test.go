package congestion

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getAlgorithm(t *testing.T, descriptor int) string {
	t.Helper()
	algorithm, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	require.NoError(t, err)
	return algorithm
}

// openSocket skips the test if this process may not use algorithm.
func openSocket(t *testing.T, algorithm string) (descriptor int) {
	t.Helper()
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm); err != nil {
		t.Skipf("congestion control %s is unavailable: %v", algorithm, err)
	}
	return descriptor
}

func TestAlgorithmWithoutPacingIsKept(t *testing.T) {
	descriptor := openSocket(t, "reno")
	require.Empty(t, suspendPacing(descriptor))
	require.Equal(t, "reno", getAlgorithm(t, descriptor))
}

func TestBBRReturnsOnlyForALongRoundTrip(t *testing.T) {
	descriptor := openSocket(t, "bbr")
	bound, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer bound.Close()
	require.Equal(t, "bbr", suspendPacing(descriptor))
	require.NoError(t, unix.Connect(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: bound.Addr().(*net.TCPAddr).Port}))

	resumePacing(descriptor, "bbr", time.Hour)
	require.Contains(t, []string{"cubic", "reno"}, getAlgorithm(t, descriptor))
	resumePacing(descriptor, "bbr", 0)
	require.Equal(t, "bbr", getAlgorithm(t, descriptor))
}

// It can fail only on a system whose default is BBR.
func TestLocalConnectionOfDialerHasNoBBR(t *testing.T) {
	bound, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer bound.Close()
	connection, err := Dialer{}.DialContext(t.Context(), "tcp", bound.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		require.NoError(t, err)
		if time.Duration(info.Min_rtt)*time.Microsecond < minPacedRoundTrip { // A busy host may delay even a local handshake.
			require.NotContains(t, getAlgorithm(t, int(descriptor)), "bbr")
		}
	}))
}
