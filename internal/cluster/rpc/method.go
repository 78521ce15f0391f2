// Package rpc carries typed calls between nodes over multiplexed, mutually authenticated TLS connections.
//
// A frame is a message and an optional attachment. Attachments hold bodies, and are sent without
// being copied into a message. Decoded messages alias their frame, which is never reused.
package rpc

import (
	"context"
	"io"
	"time"

	"github.com/corvane/certkv/internal/cluster/credentials"
)

// Lane selects one of the connections to a peer, so that a large transfer never delays a small one.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota // Raft, lookups, commits and heartbeats
	LaneData                // small bodies
	LaneBulk                // large bodies, snapshots, reference lists and repair
	LaneLong                // a tenant's bodies that occupy a connection for milliseconds
)

// Callers is the set of roles that may call a method.
type Callers uint8

// The members of Callers.
const (
	FromControl Callers = 1 << iota
	FromStorage
	FromGateway
	FromAny = FromControl | FromStorage | FromGateway
)

var callersByRole = map[credentials.Role]Callers{
	credentials.RoleControl: FromControl, credentials.RoleStorage: FromStorage, credentials.RoleGateway: FromGateway,
}

// Encodable is the encoding half of a vtprotobuf message.
type Encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT(destination []byte) (int, error)
}

// Message is a pointer to the vtprotobuf message T.
type Message[T any] interface {
	*T
	Encodable
	UnmarshalVTUnsafe(source []byte) error
}

// Method describes one call with request Q and response R.
type Method[Q, R any, PQ Message[Q], PR Message[R]] struct {
	id      uint8
	name    string
	lane    Lane
	callers Callers
}

// NewMethod declares a method. Its id is part of the protocol.
func NewMethod[Q, R any, PQ Message[Q], PR Message[R]](id uint8, name string, lane Lane, callers Callers) Method[Q, R, PQ, PR] {
	return Method[Q, R, PQ, PR]{id, name, lane, callers}
}

// On returns the method with another lane.
func (m Method[Q, R, PQ, PR]) On(lane Lane) Method[Q, R, PQ, PR] {
	m.lane = lane
	return m
}

func decodeMessage[T any, P Message[T]](name string, encoded []byte, code Code) (P, error) {
	message := P(new(T))
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, Errorf(code, "decode %s message of %d bytes: %v", name, len(encoded), err)
	}
	return message, nil
}

// Start sends a request without blocking, and calls done exactly once: possibly before Start returns,
// otherwise on the connection's reader, so done must not block. request is encoded before Start
// returns and before done is called. attachments must never be modified, because a call can time out while they are queued.
// A request with attachments that is queued for over half of timeout is not sent, and fails with CodeUnavailable.
func (m Method[Q, R, PQ, PR]) Start(client *Client, target Target, request PQ, attachments [][]byte, timeout time.Duration,
	done func(response PR, err error),
) {
	m.StartDownload(client, target, request, attachments, timeout, func(response PR, _ *AttachmentReader, err error) { done(response, err) })
}

// StartDownload is Start for a caller that reads the response's attachment itself, which it may do only
// if err is nil. The timeout ends when the response begins.
func (m Method[Q, R, PQ, PR]) StartDownload(client *Client, target Target, request PQ, attachments [][]byte, timeout time.Duration,
	done func(response PR, attachment *AttachmentReader, err error),
) {
	client.startCall(connectionKey{target, m.lane}, m.id, request, attachments, timeout, func(encoded []byte, attachment *AttachmentReader, err error) {
		var response PR
		if err == nil {
			response, err = decodeMessage[R, PR](m.name, encoded, CodeUnknown)
		}
		done(response, attachment, err)
	})
}

// Exchange sends a request with attachments, and waits for the response or the end of ctx.
func (m Method[Q, R, PQ, PR]) Exchange(ctx context.Context, client *Client, target Target, request PQ, attachments [][]byte) (PR, []byte, error) {
	var encoded, attachment []byte
	finished := make(chan error, 1)
	connection := client.getConnection(target, m.lane)
	callID := connection.startCall(m.id, request, attachments, 0, func(message []byte, reader *AttachmentReader, err error) {
		encoded = message
		if err == nil {
			attachment = make([]byte, reader.Len())
			_, err = io.ReadFull(reader, attachment)
		}
		finished <- err
	})
	select {
	case err := <-finished:
		if err != nil {
			return nil, nil, err
		}
		response, err := decodeMessage[R, PR](m.name, encoded, CodeUnknown)
		return response, attachment, err
	case <-ctx.Done():
		connection.takeCall(callID)
		return nil, nil, ctx.Err()
	}
}

// Call is Exchange without attachments.
func (m Method[Q, R, PQ, PR]) Call(ctx context.Context, client *Client, target Target, request PQ) (PR, error) {
	response, _, err := m.Exchange(ctx, client, target, request, nil)
	return response, err
}

// Send queues a request that gets no response. It never blocks, and nil does not mean delivery.
func (m Method[Q, R, PQ, PR]) Send(client *Client, target Target, request PQ) error {
	return client.getConnection(target, m.lane).send(m.id, request)
}

// Incoming is a request that is being served.
type Incoming struct {
	Peer *credentials.Identity
	// Attachment is that of the request, for a handler of Handle.
	Attachment []byte
	// Reply is sent with a successful response.
	Reply Attachments
}

// Handle serves the method with one goroutine per request. ctx ends when the connection closes.
func (m Method[Q, R, PQ, PR]) Handle(server *Server, handle func(ctx context.Context, call *Incoming, request PQ) (PR, error)) {
	server.register(m.id, handler{name: m.name, callers: m.callers, receive: func(encoded []byte, source SizedReader) serveFunc {
		attachment := make([]byte, source.Len())
		_, _ = io.ReadFull(source, attachment) // a failure ends the connection before the request is served
		return func(ctx context.Context, call *Incoming) (Encodable, error) {
			request, err := decodeMessage[Q, PQ](m.name, encoded, CodeInvalid)
			if err != nil {
				return nil, err
			}
			call.Attachment = attachment
			return handle(ctx, call, request)
		}
	}})
}

// HandleUpload is Handle for a method that processes its attachment as it arrives. read runs on the
// connection's reader, and the caller gets its error. If it has read the whole attachment, handle gets its result.
// read may block only for an attachment above socket.MaxLoopBytes.
func HandleUpload[U, Q, R any, PQ Message[Q], PR Message[R]](m Method[Q, R, PQ, PR], server *Server,
	read func(request PQ, attachment SizedReader) (U, error), handle func(ctx context.Context, call *Incoming, upload U) (PR, error),
) {
	server.register(m.id, handler{name: m.name, callers: m.callers, receive: func(encoded []byte, source SizedReader) serveFunc {
		var upload U
		request, err := decodeMessage[Q, PQ](m.name, encoded, CodeInvalid)
		if err == nil {
			upload, err = read(request, source)
		}
		return func(ctx context.Context, call *Incoming) (Encodable, error) {
			if err != nil {
				return nil, err
			}
			return handle(ctx, call, upload)
		}
	}})
}

// HandleInline serves the method on the connection's reader, in the order of arrival, so handle must not
// block. It calls reply once, from any goroutine, unless the method is only used with Send. reply never
// blocks, and encodes the response before it returns.
func (m Method[Q, R, PQ, PR]) HandleInline(server *Server, handle func(peer *credentials.Identity, request PQ, reply func(PR, error))) {
	server.register(m.id, handler{name: m.name, callers: m.callers, inline: func(connection *serverConnection, callID uint32, encoded []byte) bool {
		reply := func(response PR, err error) { connection.sendReply(callID, response, err, Attachments{}) }
		if request, err := decodeMessage[Q, PQ](m.name, encoded, CodeInvalid); err != nil {
			reply(nil, err)
		} else {
			handle(&connection.peer, request, reply)
		}
		return true
	}})
}

// AddFastPath follows Handle, for a method without request attachments. tryHandle gets each request first, on the
// connection's reader, so it must not block. If it returns true, it calls reply once, from any goroutine. Otherwise the
// request goes to the method's handler.
func (m Method[Q, R, PQ, PR]) AddFastPath(server *Server, tryHandle func(request PQ, reply func(PR, Attachments)) bool) {
	server.handlers[m.id].inline = func(connection *serverConnection, callID uint32, encoded []byte) bool {
		request, err := decodeMessage[Q, PQ](m.name, encoded, CodeInvalid)
		return err == nil && tryHandle(request, func(response PR, attachments Attachments) { connection.sendReply(callID, response, nil, attachments) })
	}
}
