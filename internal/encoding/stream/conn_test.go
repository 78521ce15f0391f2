package stream_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/encoding/stream/streamtest"
)

// fakeGateway lets the test answer each frame of a client, in virtual time.
type fakeGateway struct {
	*streamtest.Peer
	t        *testing.T
	conn     *stream.Conn
	received chan stream.Frame // closed with the stream
}

func runWithGateway(t *testing.T, requestCredit int, test func(*testing.T, *fakeGateway)) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer remote.Close()
		g := &fakeGateway{Peer: streamtest.NewPeer(remote), t: t, received: make(chan stream.Frame, 1000)}
		go func() {
			defer close(g.received)
			_ = g.WriteFrames(streamtest.NewCredit(0, requestCredit))
			for frame, err := g.ReadFrame(); err == nil; frame, err = g.ReadFrame() {
				g.received <- frame
			}
		}()
		var err error
		g.conn, err = stream.NewConn(local)
		require.NoError(t, err)
		test(t, g)
	})
}

func (g *fakeGateway) start(request stream.Request) (*stream.Call, error) {
	call := new(stream.Call)
	return call, g.conn.Start(g.t.Context(), call, request)
}

func (g *fakeGateway) startGet() (*stream.Call, uint32) {
	call, err := g.start(stream.Request{Header: []byte("GET /v1/keys/a\r\n")})
	require.NoError(g.t, err)
	return call, (<-g.received).ID
}

func (g *fakeGateway) send(frames ...stream.Frame) {
	require.NoError(g.t, g.WriteFrames(frames...))
	synctest.Wait()
}

func newResponse(id uint32, isLast bool) stream.Frame {
	return stream.Frame{Type: stream.TypeMessage, ID: id, IsLast: isLast, Header: []byte("header"), Body: []byte("body")}
}

func TestFloodingTenantLeavesCreditForOthers(t *testing.T) {
	runWithGateway(t, 100, func(t *testing.T, g *fakeGateway) {
		require.Equal(t, []int{50, 25, 0}, []int{g.countStarts("flood"), g.countStarts("other"), g.countStarts("flood")})
		synctest.Wait()
		require.Len(t, g.received, 75)
		g.send(streamtest.NewCredit(0, 27))
		require.Equal(t, 1, g.countStarts("flood"))
	})
}

func TestUploadSendsOnlyWhatItsCreditPermits(t *testing.T) {
	runWithGateway(t, 10, func(t *testing.T, g *fakeGateway) {
		call, err := g.start(stream.Request{Body: make([]byte, 1<<20)})
		require.NoError(t, err)
		first := <-g.received
		require.Empty(t, first.Body)
		g.send(streamtest.NewCredit(first.ID, 1000))
		require.Len(t, (<-g.received).Body, 1000)
		require.NoError(t, call.Close())
		g.send(streamtest.NewCredit(first.ID, 1000))
		require.Equal(t, stream.TypeReset, (<-g.received).Type)
		require.Empty(t, g.received)
	})
}

func TestOnlyAResetBeforeTheResponseIsARefusal(t *testing.T) {
	runWithGateway(t, 10, func(t *testing.T, g *fakeGateway) {
		refused, refusedID := g.startGet()
		reset, resetID := g.startGet()
		cut, cutID := g.startGet()
		unanswered, _ := g.startGet()
		g.send(stream.Frame{Type: stream.TypeReset, ID: refusedID}, newResponse(resetID, false),
			stream.Frame{Type: stream.TypeReset, ID: resetID}, newResponse(cutID, false))
		require.NoError(t, g.Close())
		_, err := refused.ReadHeader()
		require.ErrorIs(t, err, stream.ErrRefused)
		for call, expected := range map[*stream.Call]string{reset: "headerbody", cut: "headerbody", unanswered: ""} {
			content, err := io.ReadAll(call)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			require.Equal(t, expected, string(content))
		}
	})
}

func TestUnreadResponseIsBoundedByItsCredit(t *testing.T) {
	runWithGateway(t, 10, func(t *testing.T, g *fakeGateway) {
		call, id := g.startGet()
		g.send(newResponse(id, false))
		chunk := stream.Frame{Type: stream.TypeData, ID: id, Body: make([]byte, stream.MaxChunkBytes)}
		for range stream.InitialResponseCredit/stream.MaxChunkBytes + 1 {
			require.Empty(t, g.received)
			g.send(chunk)
		}
		_, err := io.ReadAll(call)
		require.ErrorContains(t, err, "its credit is 0")
	})
}

func TestOnlyALongResponseGetsMoreCredit(t *testing.T) {
	runWithGateway(t, 10, func(t *testing.T, g *fakeGateway) {
		call, id := g.startGet()
		go func() { _, _ = io.Copy(io.Discard, call) }()
		g.send(newResponse(id, false))
		for range stream.InitialResponseCredit / 2 / stream.MaxChunkBytes {
			require.Empty(t, g.received)
			g.send(stream.Frame{Type: stream.TypeData, ID: id, Body: make([]byte, stream.MaxChunkBytes)})
		}
		require.Greater(t, (<-g.received).GetCredit(), stream.InitialResponseCredit)
	})
}

func TestDrainedStreamFinishesItsRequestsAndCloses(t *testing.T) {
	runWithGateway(t, 10, func(t *testing.T, g *fakeGateway) {
		call, id := g.startGet()
		g.send(stream.Frame{Type: stream.TypeDrain})
		_, err := g.start(stream.Request{})
		require.Error(t, err)
		g.send(newResponse(id, true))
		content, err := io.ReadAll(call)
		require.NoError(t, err)
		require.Equal(t, "headerbody", string(content))
		_, isOpen := <-g.received
		require.False(t, isOpen)
	})
}

func TestSilentStreamIsRetiredButALongWaitIsNot(t *testing.T) {
	runWithGateway(t, 10, func(t *testing.T, g *fakeGateway) {
		call, _ := g.startGet()
		for end := time.Now().Add(10 * time.Minute); time.Now().Before(end); {
			g.send(stream.Frame{Type: stream.TypePong, ID: (<-g.received).ID})
		}
		g.startGet()
		time.Sleep(7 * time.Second)
		_, err := g.start(stream.Request{})
		require.Error(t, err)
		_, err = call.ReadHeader()
		require.ErrorContains(t, err, "has not answered a ping")
	})
}

func TestLaterResponsesAreNoProgressOfAStalledCall(t *testing.T) {
	runWithGateway(t, 100, func(t *testing.T, g *fakeGateway) {
		var progressCount atomic.Int32
		_, err := g.start(stream.Request{OnProgress: func() { progressCount.Add(1) }})
		require.NoError(t, err)
		<-g.received
		for range 10 {
			time.Sleep(time.Second)
			_, id := g.startGet()
			g.send(newResponse(id, true))
		}
		require.Zero(t, progressCount.Load())
	})
}

func TestTransportUsesHTTPWhereTheUpgradeFails(t *testing.T) {
	for name, test := range map[string]struct {
		refuse       http.HandlerFunc
		upgradeCount int32
	}{
		"an older gateway":   {func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadRequest) }, 1},
		"a maintenance page": {func(http.ResponseWriter, *http.Request) {}, 1},
		"a closing proxy":    {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, 1},
		"a silent proxy":     {func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, 1},
		// Another tenant's token may open the stream.
		"a revoked token": {func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("X-Certkv", "1")
			writer.WriteHeader(http.StatusUnauthorized)
		}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			var upgradeCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == stream.Path {
					upgradeCount.Add(1)
					test.refuse(writer, request)
				}
			}))
			defer server.Close()
			transport := stream.NewTransport(&http.Transport{}, 0)
			for range 3 {
				response, err := transport.Send(context.Background(), &stream.Exchange{BaseURL: server.URL, Method: http.MethodGet, Target: "/v1/keys/a"})
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, "HTTP/1.1", response.Plain.Proto)
			}
			require.GreaterOrEqual(t, upgradeCount.Load(), test.upgradeCount)
		})
	}
}

// roundTripFunc is an http.RoundTripper.
type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestOnlyTheFirstRequestWaitsForAnUpgradeThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var upgradeCount atomic.Int32
		dialer := stream.NewDialer(roundTripFunc(func(request *http.Request) (*http.Response, error) {
			upgradeCount.Add(1)
			<-request.Context().Done()
			return nil, request.Context().Err()
		}), "http://gateway")
		require.ErrorIs(t, dialer.Open(t.Context(), "token"), stream.ErrNoStream)
		for range 200 {
			time.Sleep(99 * time.Millisecond)
			startedAt := time.Now()
			require.ErrorIs(t, dialer.Open(t.Context(), "token"), stream.ErrNoStream)
			require.Zero(t, time.Since(startedAt))
		}
		require.Equal(t, int32(4), upgradeCount.Load())
		time.Sleep(time.Minute) // The last attempt ends.
	})
}

func (g *fakeGateway) countStarts(tenant string) (count int) {
	for ; ; count++ {
		if _, err := g.start(stream.Request{Tenant: tenant}); err != nil {
			require.ErrorIs(g.t, err, stream.ErrNoCredit)
			return count
		}
	}
}

func newLimit(count int) stream.Frame {
	frame := streamtest.NewCredit(0, count)
	frame.Type = stream.TypeLimit
	return frame
}

func TestLimitRefusesFloodsAndLeavesRoomForALightTenant(t *testing.T) {
	for _, tenantCount := range []int{1, 64, 300} {
		runWithGateway(t, 10_000, func(t *testing.T, g *fakeGateway) {
			const limit = 200
			g.send(newLimit(limit))
			openCount := 0
			for index := range 10 * limit {
				if _, err := g.start(stream.Request{Tenant: fmt.Sprint(index % tenantCount)}); err == nil {
					openCount++
				}
			}
			require.GreaterOrEqual(t, openCount, limit)
			require.Less(t, openCount, 3*limit)
			require.Positive(t, g.countStarts("light"), "tenantCount=%d", tenantCount)
			require.Zero(t, g.countStarts("0"))
			time.Sleep(stream.LimitLifetime + time.Millisecond)
			_, err := g.start(stream.Request{Tenant: "0"})
			require.NoError(t, err)
		})
	}
}

func TestLargeUploadsOfManyTenantsStayNearTheLimit(t *testing.T) {
	runWithGateway(t, 10_000, func(t *testing.T, g *fakeGateway) {
		const limit = 16
		g.send(newLimit(limit))
		body, openCount := make([]byte, 1<<20), 0
		for index := range 1000 {
			if _, err := g.start(stream.Request{Tenant: fmt.Sprint(index % 64), Body: body}); err == nil {
				openCount++
			}
		}
		require.InDelta(t, 2*limit, openCount, limit)
		require.Positive(t, g.countStarts("light"))
	})
}

func TestLightTenantHasRoomWhileAFloodIsAboveANewLimit(t *testing.T) {
	runWithGateway(t, 1900, func(t *testing.T, g *fakeGateway) {
		require.Equal(t, 950, g.countStarts("flood"))
		g.send(newLimit(16))
		require.Positive(t, g.countStarts("light"))
		require.Zero(t, g.countStarts("flood"))
		go func() {
			for range g.received {
				continue
			}
		}()
	})
}

func TestCallsThatWaitForCreditTakeTurns(t *testing.T) {
	runWithGateway(t, 0, func(t *testing.T, g *fakeGateway) {
		results := make(chan error, 5)
		for _, header := range []string{"a1", "a2", "a3", "b1", "c1"} {
			go func() {
				_, err := g.start(stream.Request{Header: []byte(header), Tenant: header[:1], WaitsForCredit: true})
				results <- err
			}()
			synctest.Wait()
		}
		g.send(streamtest.NewCredit(0, 5))
		for _, expected := range []string{"a1", "b1", "c1", "a2"} {
			require.Equal(t, expected, string((<-g.received).Header))
			require.NoError(t, <-results)
		}
		startedAt := time.Now()
		require.ErrorIs(t, <-results, stream.ErrNoCredit)
		require.Less(t, time.Since(startedAt), 5*time.Second)
	})
}

func TestWaitForCreditEndsWithItsContextOrTheStream(t *testing.T) {
	runWithGateway(t, 0, func(t *testing.T, g *fakeGateway) {
		request, startedAt := stream.Request{WaitsForCredit: true}, time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, g.conn.Start(ctx, new(stream.Call), request), context.DeadlineExceeded)
		time.AfterFunc(time.Second, g.conn.Retire)
		_, err := g.start(request)
		require.ErrorContains(t, err, "takes no more requests")
		require.Equal(t, 2*time.Second, time.Since(startedAt))
	})
}
