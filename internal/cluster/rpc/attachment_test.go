package rpc_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// upload reads as many bytes of its attachment as the request's Start has, and refuses an empty Start.
var upload = rpc.NewMethod[wire.Span, wire.Span](201, "Upload", rpc.LaneData, rpc.FromGateway)

func registerUpload(server *rpc.Server) {
	rpc.HandleUpload(upload, server, func(request *wire.Span, source rpc.SizedReader) ([]byte, error) {
		if len(request.Start) == 0 {
			return nil, rpc.Errorf(rpc.CodeInvalid, "start is empty")
		}
		prefix := make([]byte, len(request.Start))
		count, err := io.ReadFull(source, prefix)
		return prefix[:count], err
	}, func(_ context.Context, _ *rpc.Incoming, prefix []byte) (*wire.Span, error) {
		return &wire.Span{Start: prefix}, nil
	})
}

func TestUnreadAttachmentBytesDoNotReachTheNextFrame(t *testing.T) {
	f := startServer(t, echoRequest)
	client := newClient(t, f.authority, credentials.RoleGateway)
	attachments := [][]byte{[]byte("abc"), make([]byte, 100<<10)}
	for range 2 {
		_, _, err := upload.Exchange(t.Context(), client, f.target, &wire.Span{}, attachments)
		require.Equal(t, rpc.CodeInvalid, rpc.Classify(err).Code)
		response, _, err := upload.Exchange(t.Context(), client, f.target, &wire.Span{Start: []byte("..")}, attachments)
		require.NoError(t, err)
		require.Equal(t, "ab", string(response.Start))

		prefix, finished := make([]byte, 2), make(chan error, 1)
		echo.StartDownload(client, f.target, &wire.Span{}, attachments, time.Minute, func(_ *wire.Span, attachment *rpc.AttachmentReader, err error) {
			if err == nil {
				_, err = io.ReadFull(attachment, prefix)
			}
			finished <- err
		})
		require.NoError(t, <-finished)
		require.Equal(t, "ab", string(prefix))
	}
}

func TestConnectionLossInsideAnAttachmentFailsItsRead(t *testing.T) {
	f := startServer(t, func(_ context.Context, call *rpc.Incoming, request *wire.Span) (*wire.Span, error) {
		call.Reply.Parts = [][]byte{make([]byte, rpc.MaxAttachmentSize)} // more than the socket buffers hold
		return request, nil
	})
	client := newClient(t, f.authority, credentials.RoleGateway)
	finished := make(chan error, 1)
	echo.StartDownload(client, f.target, &wire.Span{}, nil, time.Minute, func(_ *wire.Span, attachment *rpc.AttachmentReader, err error) {
		if err == nil {
			f.server.Close()
			_, err = io.Copy(io.Discard, attachment)
		}
		finished <- err
	})
	require.ErrorContains(t, <-finished, "bytes early")
}

func TestPartsOfAReplyArriveInOrderAndAreReleased(t *testing.T) {
	content, released := bytes.Repeat([]byte("0123456"), 50_000), make(chan struct{}, 1)
	f := startServer(t, func(_ context.Context, call *rpc.Incoming, request *wire.Span) (*wire.Span, error) {
		call.Reply = rpc.Attachments{
			Parts:   [][]byte{content[:10], content[10:20_000], content[20_000:]},
			Release: func() { released <- struct{}{} },
		}
		return request, nil
	})
	client := newClient(t, f.authority, credentials.RoleGateway)
	for range 2 {
		_, attachment, err := echo.Exchange(t.Context(), client, f.target, &wire.Span{}, nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, attachment), "attachment of %d bytes", len(attachment))
		<-released
	}
}

func TestInputIsUnreadWhileTheReaderIsBusy(t *testing.T) {
	f := startServer(t, func(_ context.Context, call *rpc.Incoming, request *wire.Span) (*wire.Span, error) {
		call.Reply.Parts = [][]byte{make([]byte, 4<<20)} // more than the reader buffers
		return request, nil
	})
	client := newClient(t, f.authority, credentials.RoleGateway)
	require.False(t, client.HasUnreadInput(f.target, rpc.LaneData))
	resume, finished := make(chan struct{}), make(chan error, 1)
	echo.StartDownload(client, f.target, &wire.Span{}, nil, time.Minute, func(_ *wire.Span, attachment *rpc.AttachmentReader, err error) {
		if <-resume; err == nil {
			_, err = io.Copy(io.Discard, attachment)
		}
		finished <- err
	})
	require.Eventually(t, func() bool { return client.HasUnreadInput(f.target, rpc.LaneData) }, time.Minute, time.Millisecond)
	close(resume)
	require.NoError(t, <-finished)
	require.False(t, client.HasUnreadInput(f.target, rpc.LaneData))
}
