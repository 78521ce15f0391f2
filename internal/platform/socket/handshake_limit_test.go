package socket

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

// addClient returns a client whose peer is in poller.
func addClient(t *testing.T, poller *Poller) net.Conn {
	t.Helper()
	listener, err := Listen("127.0.0.1:0", time.Minute)
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, poller.Add(accepted, time.Now().Add(time.Minute)))
	return client
}

func TestHandshakesShareTheirSlotsAndASilentPeerHoldsNone(t *testing.T) {
	var runningCount, overlapCount atomic.Int64
	config := newServerConfig()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		overlapCount.Add(runningCount.Add(1) - 1)
		time.Sleep(150 * time.Millisecond)
		runningCount.Add(-1)
		return config, nil
	}
	poller := NewPoller(eventlooptest.StartLoop(t), config, func(*PolledConn) {})
	poller.handshakeSlots = &handshakeSlots{freeCount: 1}
	_, err := addClient(t, poller).Write([]byte{22}) // the first byte of a handshake record
	require.NoError(t, err)
	var handshakes errgroup.Group
	for range 3 {
		handshakes.Go(tls.Client(addClient(t, poller), &tls.Config{InsecureSkipVerify: true}).Handshake) //nolint:gosec // The certificate is not the subject.
	}
	require.NoError(t, handshakes.Wait())
	require.Zero(t, overlapCount.Load())
}

func TestAnsweredAndThenNewestHandshakesGetASlotFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, granted := &handshakeSlots{}, make(chan string, 4)
		expectedExtensions := map[string]time.Duration{"old": 3 * time.Second, "new": time.Second}
		for _, name := range []string{"expired", "old", "answered", "new"} {
			go func() {
				slot := handshakeSlot{slots: slots, isAnswered: name == "answered"}
				if slot.acquire(time.Now().Add(3500*time.Millisecond)) == nil {
					granted <- name
					assert.Equal(t, expectedExtensions[name], slot.recordAnswer()+slot.recordAnswer())
				}
			}()
			time.Sleep(time.Second)
		}
		slots.release()
		synctest.Wait()
		require.Equal(t, 1, slots.freeCount)
		require.Equal(t, []string{"answered", "new", "old"}, []string{<-granted, <-granted, <-granted})
	})
}
