package rpc

import (
	"errors"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/credentials"
)

// greetingKind marks a frame that holds a greeting. No method has this id.
const greetingKind = 0

// Admission decides which processes with a valid certificate may communicate. After the TLS handshake, the client
// sends a greeting and the server answers with one. Their encoding is the Admission's own.
type Admission interface {
	// BuildGreeting returns a client's greeting. It does not block.
	BuildGreeting() []byte
	// AdmitClient returns the server's greeting, which is sent even with an error, and the client's incarnation.
	AdmitClient(client *credentials.Identity, greeting []byte) (reply []byte, incarnation uint64, err error)
	// AdmitServer returns the server's incarnation.
	AdmitServer(server *credentials.Identity, reply []byte) (incarnation uint64, err error)
	// Authorize reports whether an admitted peer may still communicate. It does not block.
	Authorize(peer *credentials.Identity, incarnation uint64) error
	// GetVersion changes when peers must be checked and greeted again. Before its next frame, each connection then calls
	// Authorize, and before its next one-way message, a client repeats its greeting.
	GetVersion() uint64
	// MergeGreeting receives a repeated greeting.
	MergeGreeting(client *credentials.Identity, greeting []byte) error
	// GetVersionLock returns a shared lock under which the version is constant. The inline handler of a one-way
	// message runs under it, so its sender is authorized until it returns.
	GetVersionLock() sync.Locker
}

// AdmitAll is the Admission that accepts every valid certificate.
type AdmitAll struct{ versionMutex sync.RWMutex }

// BuildGreeting implements Admission.
func (*AdmitAll) BuildGreeting() []byte { return nil }

// AdmitClient implements Admission.
func (*AdmitAll) AdmitClient(*credentials.Identity, []byte) ([]byte, uint64, error) {
	return nil, 0, nil
}

// AdmitServer implements Admission.
func (*AdmitAll) AdmitServer(*credentials.Identity, []byte) (uint64, error) { return 0, nil }

// Authorize implements Admission.
func (*AdmitAll) Authorize(*credentials.Identity, uint64) error { return nil }

// GetVersion implements Admission.
func (*AdmitAll) GetVersion() uint64 { return 0 }

// MergeGreeting implements Admission.
func (*AdmitAll) MergeGreeting(*credentials.Identity, []byte) error { return nil }

// GetVersionLock implements Admission.
func (a *AdmitAll) GetVersionLock() sync.Locker { return a.versionMutex.RLocker() }

// rawMessage is a message that is already encoded.
type rawMessage []byte

func (m rawMessage) SizeVT() int { return len(m) }

func (m rawMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination, m), nil
}

func (s *secureSocket) writeGreeting(frame header, greeting []byte) error {
	frame.messageSize = len(greeting)
	_, err := s.raw.Write(s.sending.AppendRecords(nil, append(frame.appendTo(nil), greeting...), false))
	return err
}

func (s *secureSocket) readGreeting() (header, []byte, error) {
	return (&frameReader{source: s}).readFrame()
}

func (s *secureSocket) greetServer(greeting []byte) (reply []byte, err error) {
	if err := s.writeGreeting(header{kind: greetingKind}, greeting); err != nil {
		return nil, err
	}
	_, reply, err = s.readGreeting()
	return reply, err
}

// admitClient returns the header of the client's greeting.
func (s *secureSocket) admitClient(admission Admission) (header, error) {
	frame, greeting, err := s.readGreeting()
	if err != nil {
		return frame, err
	}
	reply, incarnation, err := admission.AdmitClient(&s.peer, greeting)
	s.incarnation = incarnation
	return frame, errors.Join(err, s.writeGreeting(header{kind: greetingKind}, reply))
}

// checkPeer authorizes the peer, unless it has passed at the admission's current version.
func (s *secureSocket) checkPeer(admission Admission) error {
	if version := admission.GetVersion(); version != s.authorizedVersion.Load() {
		if err := admission.Authorize(&s.peer, s.incarnation); err != nil {
			return err
		}
		s.authorizedVersion.Store(version)
	}
	return nil
}

// Probe returns the reply of target to an empty greeting, on a connection of its own.
func (c *Client) Probe(target Target) (reply []byte, err error) {
	return c.probeThrough(target, Target{}, probeTimeout)
}

func (c *Client) probeThrough(target, relay Target, timeout time.Duration) (reply []byte, err error) {
	secure, err := c.connect(target, relay, timeout, func(secure *secureSocket) (err error) {
		reply, err = secure.greetServer(nil)
		return err
	})
	if err == nil {
		secure.abort()
	}
	return reply, err
}
