package credentials

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/platform/bootclock"
)

// Node holds one node's credentials.
type Node struct {
	versionedFile
	AuthorityCertificate []byte `json:"authority_certificate"`
	// OtherAuthorityCertificate is trusted too, during a rotation of the authority.
	OtherAuthorityCertificate []byte             `json:"other_authority_certificate,omitempty"`
	Certificate               []byte             `json:"certificate"`
	PrivateKey                ed25519.PrivateKey `json:"private_key"`
	// ReceiptKey is the master key on a control node, the node's own key on a storage node, and empty on a gateway.
	ReceiptKey []byte `json:"receipt_key,omitempty"`
	// PreviousReceiptKey is the master key that a control node also accepts during a rotation.
	PreviousReceiptKey []byte `json:"previous_receipt_key,omitempty"`
	// IntermediateReceiptKeys are the master keys between those two, after a rotation was repeated.
	IntermediateReceiptKeys [][]byte `json:"intermediate_receipt_keys,omitempty"`
	ControlAddresses        []string `json:"control_addresses"`

	Identity Identity `json:"-"`
	// ExpiresAt is when the certificate or the authority that signed it expires, whichever is earlier.
	ExpiresAt   time.Time `json:"-"`
	issuedAt    time.Time
	loadedAt    bootclock.Reading
	authorities []*x509.Certificate
}

// LoadNode reads a file that Node.Save wrote.
func LoadNode(path string) (*Node, error) {
	node := &Node{}
	if err := readSecretFile(path, node); err != nil {
		return nil, err
	}
	if err := node.parseCertificates(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

func (n *Node) parseCertificates() error {
	authority, err := x509.ParseCertificate(n.AuthorityCertificate)
	if err != nil {
		return fmt.Errorf("parse authority_certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(n.Certificate)
	if err != nil {
		return fmt.Errorf("parse certificate: %w", err)
	}
	n.authorities = []*x509.Certificate{authority}
	if n.OtherAuthorityCertificate != nil {
		other, err := x509.ParseCertificate(n.OtherAuthorityCertificate)
		if err != nil {
			return fmt.Errorf("parse other_authority_certificate: %w", err)
		}
		n.authorities = append(n.authorities, other)
	}
	n.ExpiresAt = slices.MinFunc([]time.Time{certificate.NotAfter, authority.NotAfter}, time.Time.Compare)
	n.issuedAt, n.loadedAt = certificate.NotBefore.Add(clockAllowance), bootclock.Read()
	n.Identity, err = ParseIdentity(certificate)
	return err
}

// Save writes the credentials to path atomically, with mode 0600.
func (n *Node) Save(path string) error { return writeSecretFile(path, n) }

// ListReceiptKeys returns the master keys that a control node accepts.
func (n *Node) ListReceiptKeys() [][]byte {
	return append([][]byte{n.ReceiptKey, n.PreviousReceiptKey}, n.IntermediateReceiptKeys...)
}

// NewTLSConfig returns a configuration, for either side of a connection, that accepts only this cluster's nodes.
func (n *Node) NewTLSConfig() *tls.Config {
	roots := x509.NewCertPool()
	for _, authority := range n.authorities {
		roots.AddCert(authority)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{n.Certificate}, PrivateKey: n.PrivateKey}},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   serverName,
		Time:         func() time.Time { return n.chooseVerificationTime(time.Now(), bootclock.GetElapsed(n.loadedAt)) },
	}
}

// chooseVerificationTime corrects a wall clock that is outside this node's own certificate, and so would refuse every peer.
// Past its end, the time of the load plus the age by the boot clock decides, by which a certificate still expires.
func (n *Node) chooseVerificationTime(wallTime time.Time, age time.Duration) time.Time {
	if continued := n.loadedAt.Now.Round(0).Add(age); wallTime.After(n.ExpiresAt) && continued.After(n.issuedAt) && continued.Before(wallTime) {
		wallTime = continued
	}
	return slices.MaxFunc([]time.Time{wallTime, n.issuedAt}, time.Time.Compare)
}
