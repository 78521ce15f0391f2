package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/socket"
)

const (
	// Readers stop while requests hold this many attachment bytes, which slows the senders.
	maxAttachmentMemory      = 256 << 20
	maxHandlersPerConnection = 4096
	// A sender that stalls inside a large attachment must not hold its memory forever.
	attachmentTimeout       = 30 * time.Second
	minTimedAttachmentBytes = 64 << 10
	acceptRetryDelay        = 100 * time.Millisecond
)

// serveFunc answers a request that has arrived completely. It may block.
type serveFunc func(ctx context.Context, call *Incoming) (Encodable, error)

// handler has inline, or receive for the requests that inline does not serve. Both run on the connection's reader.
type handler struct {
	name    string
	callers Callers
	inline  func(connection *serverConnection, callID uint32, encoded []byte) (isServed bool)
	receive func(encoded []byte, source SizedReader) serveFunc
}

// Server accepts connections from the cluster's nodes. Methods are registered before Serve.
type Server struct {
	loop             *eventloop.Loop
	listener         net.Listener
	tlsConfig        *tls.Config
	admission        Admission
	logger           *slog.Logger
	handlers         [256]handler
	attachmentMemory *semaphore.Weighted
	window           sendWindow
	ctx              context.Context // ends at Close
	cancel           context.CancelFunc
	running          sync.WaitGroup
	dialDestination  func(nodeID uint32) (net.Conn, error) // nil before ServeRelays

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// Listen binds address. A nil admission selects AdmitAll.
func Listen(loop *eventloop.Loop, address string, node *credentials.Node, admission Admission, logger *slog.Logger) (*Server, error) {
	listener, err := socket.Listen(address, stallTimeout)
	if err != nil {
		return nil, err
	}
	if admission == nil {
		admission = &AdmitAll{}
	}
	server := &Server{
		loop: loop, listener: listener, tlsConfig: newTLSConfig(node), admission: admission, logger: logger,
		attachmentMemory: semaphore.NewWeighted(maxAttachmentMemory), connections: map[*serverConnection]struct{}{},
	}
	server.tlsConfig.GetConfigForClient = newMismatchLogger(logger)
	server.ctx, server.cancel = context.WithCancel(context.Background())
	return server, nil
}

// Address returns the bound address.
func (s *Server) Address() string { return s.listener.Addr().String() }

func (s *Server) register(methodID uint8, added handler) {
	if existing := s.handlers[methodID].name; existing != "" {
		panic(fmt.Sprintf("method id %d is registered as both %s and %s", methodID, existing, added.name))
	}
	s.handlers[methodID] = added
}

// Serve starts accepting connections and returns.
func (s *Server) Serve() {
	s.running.Go(func() {
		for {
			connection, err := s.listener.Accept()
			switch {
			case err == nil:
				s.running.Go(func() { s.serveConnection(connection) })
			case errors.Is(err, net.ErrClosed):
				return
			default:
				s.logger.Warn("accept failed", "error", err)
				time.Sleep(acceptRetryDelay)
			}
		}
	})
}

// Close closes every connection, cancels the handlers and waits for them.
func (s *Server) Close() {
	_ = s.listener.Close()
	s.cancel()
	s.running.Wait()
}

// Reauthorize closes the connections of peers that are no longer authorized.
func (s *Server) Reauthorize() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for connection := range s.connections {
		if s.admission.Authorize(&connection.peer, connection.incarnation) != nil {
			connection.abort()
		}
	}
}

func (s *Server) serveConnection(accepted net.Conn) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = accepted.Close() })
	var firstFrame header
	secure, err := completeHandshake(accepted, s.tlsConfig, false, handshakeTimeout, func(secure *secureSocket) (err error) {
		firstFrame, err = secure.admitClient(s.admission)
		return err
	})
	if err != nil {
		s.logger.Debug("handshake failed", "remote_address", accepted.RemoteAddr(), "error", err)
		return
	}
	if firstFrame.kind == relayKind {
		err := s.relayStream(ctx, secure, firstFrame.callID)
		s.logger.Debug("relayed connection closed", "peer", secure.peer.Name, "node_id", firstFrame.callID, "error", err)
		return
	}
	context.AfterFunc(ctx, secure.abort)
	connection := &serverConnection{secureSocket: secure, server: s, queue: newSendQueue(s.loop), handlerSlots: semaphore.NewWeighted(maxHandlersPerConnection)}
	if s.window.callers&callersByRole[secure.peer.Role] != 0 {
		connection.queue.window = &s.window
	}
	s.mutex.Lock()
	s.connections[connection] = struct{}{}
	s.mutex.Unlock()
	// Reauthorize may have run since the handshake.
	if err = s.admission.Authorize(&secure.peer, secure.incarnation); err == nil {
		err = connection.queue.runConnection(secure, func(reader *eventloop.Task) error {
			connection.reader = reader
			return connection.readRequests(ctx)
		})
	}
	s.logger.Debug("connection closed", "peer", secure.peer.Name, "error", err)
	connection.queue.close()
	secure.abort()
	connection.queue.writer.Wait() // for the release of its attachments
	s.mutex.Lock()
	delete(s.connections, connection)
	s.mutex.Unlock()
}

type serverConnection struct {
	*secureSocket
	server       *Server
	reader       *eventloop.Task
	queue        *sendQueue
	handlerSlots *semaphore.Weighted
}

func (c *serverConnection) readRequests(ctx context.Context) error {
	reader, source := frameReader{source: c.secureSocket}, &AttachmentReader{source: c.secureSocket, peerName: c.peer.Name}
	for {
		frame, message, err := reader.readFrame()
		if err != nil {
			return err
		}
		source.remainingBytes = frame.attachmentSize
		if err := cmp.Or(c.serveFrame(ctx, frame, message, source), source.discardRest()); err != nil {
			return err
		}
	}
}

func (c *serverConnection) serveFrame(ctx context.Context, frame header, message []byte, source *AttachmentReader) error {
	admission := c.server.admission
	if frame.kind == greetingKind || len(message) > socket.MaxLoopBytes {
		c.reader.Detach() // Merging a greeting may write a file.
	}
	if frame.kind == greetingKind {
		if err := c.checkPeer(admission); err != nil {
			return err
		}
		return admission.MergeGreeting(&c.peer, message)
	}
	method := &c.server.handlers[frame.kind]
	if frame.callID == 0 && method.inline != nil {
		versionLock := admission.GetVersionLock()
		versionLock.Lock()
		defer versionLock.Unlock()
	}
	switch err := c.checkPeer(admission); {
	case err != nil:
		return err
	case method.callers&callersByRole[c.peer.Role] == 0:
		c.sendReply(frame.callID, nil, Errorf(CodeInvalid, "method %d (%s) is not served to role %s", frame.kind, method.name, c.peer.Role), Attachments{})
	case method.inline != nil && method.inline(c, frame.callID, message):
	case !c.handlerSlots.TryAcquire(1):
		c.sendReply(frame.callID, nil, Errorf(CodeUnavailable, "connection has %d requests in progress", maxHandlersPerConnection), Attachments{})
	default:
		return c.startRequest(ctx, frame.callID, method, message, source)
	}
	return nil
}

// startRequest receives the attachment, and serves the request on a goroutine that releases the handler slot.
func (c *serverConnection) startRequest(ctx context.Context, callID uint32, method *handler, message []byte, source *AttachmentReader) error {
	size := source.Len()
	if size > 0 {
		if !c.server.attachmentMemory.TryAcquire(int64(size)) {
			c.reader.Detach()
			if err := c.server.attachmentMemory.Acquire(ctx, int64(size)); err != nil {
				return err
			}
		}
		if size >= minTimedAttachmentBytes {
			defer time.AfterFunc(attachmentTimeout, c.abort).Stop()
		}
	}
	var serve serveFunc
	if size > socket.MaxLoopBytes {
		c.reader.RunDetached(func() { serve = method.receive(message, source) })
	} else {
		serve = method.receive(message, source)
	}
	if err := source.discardRest(); err != nil {
		c.releaseAttachment(size)
		return err
	}
	c.server.running.Go(func() {
		growStack()
		call := Incoming{Peer: &c.peer}
		response, err := serve(ctx, &call)
		c.sendReply(callID, response, err, call.Reply)
		c.releaseAttachment(size)
		c.handlerSlots.Release(1)
	})
	return nil
}

func (c *serverConnection) releaseAttachment(size int) {
	if size > 0 {
		c.server.attachmentMemory.Release(int64(size))
	}
}

func (c *serverConnection) sendReply(callID uint32, response Encodable, err error, attachments Attachments) {
	if callID != 0 && err == nil {
		pushErr := c.queue.push(callID, uint8(codeOK), response, attachments)
		if pushErr == nil {
			return
		}
		err = Errorf(CodeUnknown, "send response: %v", pushErr)
	}
	if attachments.Release != nil {
		attachments.Release()
	}
	if callID != 0 {
		failure := Classify(err)
		if c.queue.push(callID, uint8(failure.Code), (*errorMessage)(failure), Attachments{}) != nil {
			c.abort()
		}
	}
}
