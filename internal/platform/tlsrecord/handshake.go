package tlsrecord

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net"

	"golang.org/x/crypto/chacha20poly1305"
)

// Session is the result of a handshake.
type Session struct {
	State              tls.ConnectionState
	Sending, Receiving *Cipher
}

// RunHandshake reads nothing from connection beyond the last record of the handshake.
func RunHandshake(connection net.Conn, config *tls.Config, isClient bool) (session Session, err error) {
	secrets := trafficSecrets{}
	config = config.Clone()
	config.MinVersion, config.SessionTicketsDisabled, config.KeyLogWriter = tls.VersionTLS13, true, secrets
	wrap, sendingLabel, receivingLabel := tls.Server, serverSecretLabel, clientSecretLabel
	if isClient {
		wrap, sendingLabel, receivingLabel = tls.Client, clientSecretLabel, serverSecretLabel
	}
	handshake := wrap(&recordLimitedConn{Conn: connection}, config)
	if err := handshake.Handshake(); err != nil {
		return Session{}, err
	}
	session.State = handshake.ConnectionState()
	if session.Sending, err = newCipher(session.State.CipherSuite, secrets[sendingLabel]); err == nil {
		session.Receiving, err = newCipher(session.State.CipherSuite, secrets[receivingLabel])
	}
	return session, err
}

const (
	clientSecretLabel = "CLIENT_TRAFFIC_SECRET_0" //nolint:gosec // It is a label of the key log format.
	serverSecretLabel = "SERVER_TRAFFIC_SECRET_0" //nolint:gosec // It is a label of the key log format.
)

// trafficSecrets keeps the lines of a key log in memory, by label. crypto/tls has no other way to export them.
type trafficSecrets map[string][]byte

func (s trafficSecrets) Write(line []byte) (int, error) {
	var label string
	var clientRandom, secret []byte
	_, err := fmt.Sscanf(string(line), "%s %x %x", &label, &clientRandom, &secret)
	s[label] = secret
	return len(line), err
}

// recordLimitedConn ends each read at a record's end, because crypto/tls would keep the bytes that follow the handshake.
type recordLimitedConn struct {
	net.Conn
	unreadHeader      []byte
	unreadPayloadSize int
}

func (c *recordLimitedConn) Read(destination []byte) (count int, err error) {
	if len(c.unreadHeader)+c.unreadPayloadSize == 0 {
		header := make([]byte, HeaderSize)
		if _, err := io.ReadFull(c.Conn, header); err != nil {
			return 0, err
		}
		c.unreadHeader, c.unreadPayloadSize = header, getPayloadSize(header)
	}
	if len(c.unreadHeader) > 0 {
		count = copy(destination, c.unreadHeader)
		c.unreadHeader = c.unreadHeader[count:]
		return count, nil
	}
	count, err = c.Conn.Read(destination[:min(len(destination), c.unreadPayloadSize)])
	c.unreadPayloadSize -= count
	return count, err
}

type cipherSuite struct {
	keySize int
	newAEAD func(key []byte) (cipher.AEAD, error)
}

// cipherSuites has what crypto/tls selects between two of its own peers: with hardware for AES, and without.
var cipherSuites = map[uint16]cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {16, newAESGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {chacha20poly1305.KeySize, chacha20poly1305.New},
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// newCipher derives the traffic key and IV (RFC 8446, section 7.3).
func newCipher(suiteID uint16, secret []byte) (*Cipher, error) {
	suite, isKnown := cipherSuites[suiteID]
	if !isKnown || len(secret) != sha256.Size {
		return nil, fmt.Errorf("unsupported cipher suite %s with a traffic secret of %d bytes", tls.CipherSuiteName(suiteID), len(secret))
	}
	key, keyErr := expandLabel(secret, "tls13 key", suite.keySize)
	iv, ivErr := expandLabel(secret, "tls13 iv", nonceSize)
	if err := cmp.Or(keyErr, ivErr); err != nil {
		return nil, err
	}
	aead, err := suite.newAEAD(key)
	return &Cipher{aead: aead, iv: [nonceSize]byte(iv)}, err
}

// expandLabel is HKDF-Expand-Label with an empty context, for a size below 256.
func expandLabel(secret []byte, label string, size int) ([]byte, error) {
	return hkdf.Expand(sha256.New, secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
}
