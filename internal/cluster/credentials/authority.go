package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/receipt"
)

const (
	authorityLifetime = 30 * 365 * 24 * time.Hour
	nodeLifetime      = 2 * 365 * 24 * time.Hour
	// Certificates start in the past, so that a node whose clock is behind accepts them.
	clockAllowance = 30 * 24 * time.Hour
	// serverName is in every node certificate. Peers are identified by node id, not by host name.
	serverName = "certkv"
)

var getNamePattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`) })

// SigningKey is a self-signed certificate and its key.
type SigningKey struct {
	Certificate []byte             `json:"certificate"`
	PrivateKey  ed25519.PrivateKey `json:"private_key"`
}

func newSigningKey(clusterID ClusterID, lifetime time.Duration) (*SigningKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{clusterID.String()}, CommonName: "certkv authority"},
		NotBefore: time.Now().Add(-clockAllowance), NotAfter: time.Now().Add(lifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	return &SigningKey{certificate, privateKey}, err
}

// Authority is a cluster's certificate authority. It assigns node ids, so only one copy of it may issue
// credentials, and it must be saved before the credentials that it issued are used.
type Authority struct {
	versionedFile
	SigningKey
	// Next or PreviousCertificate is set during a rotation.
	Next                *SigningKey `json:"next,omitempty"`
	PreviousCertificate []byte      `json:"previous_certificate,omitempty"`
	ReceiptMasterKey    []byte      `json:"receipt_master_key"`
	// PreviousMasterKeys, oldest first, are those that storage nodes may still sign with.
	PreviousMasterKeys [][]byte `json:"previous_master_keys,omitempty"`
	// ControlAddresses are copied into credentials, to tell a starting node where to get the map.
	ControlAddresses []string   `json:"control_addresses"`
	Nodes            []Identity `json:"nodes"`
	// CertificateStarts has the CertificateStart of the newest certificate of each node, by name.
	CertificateStarts map[string]int64 `json:"certificate_starts,omitempty"`

	parsed    *x509.Certificate
	clusterID ClusterID
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority(controlAddresses []string) (*Authority, error) {
	authority := &Authority{versionedFile: versionedFile{formatVersion}, ControlAddresses: controlAddresses}
	authority.RotateReceiptKey()
	rand.Read(authority.clusterID[:])
	key, err := newSigningKey(authority.clusterID, authorityLifetime)
	if err != nil {
		return nil, err
	}
	authority.SigningKey = *key
	return authority, authority.parseCertificate()
}

// LoadAuthority reads a file that Authority.Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	authority := &Authority{}
	if err := readSecretFile(path, authority); err != nil {
		return nil, err
	}
	return authority, authority.parseCertificate()
}

func (a *Authority) parseCertificate() (err error) {
	if a.parsed, err = x509.ParseCertificate(a.Certificate); err != nil {
		return fmt.Errorf("parse authority certificate: %w", err)
	}
	a.clusterID, err = parseClusterID(a.parsed.Subject)
	return err
}

// Save writes the authority to path atomically, with mode 0600.
func (a *Authority) Save(path string) error { return writeSecretFile(path, a) }

// RotateReceiptKey draws a new master key. Control nodes accept the previous ones too, until RetireReceiptKeys.
func (a *Authority) RotateReceiptKey() {
	if a.ReceiptMasterKey != nil {
		a.PreviousMasterKeys = append(a.PreviousMasterKeys, a.ReceiptMasterKey)
	}
	a.ReceiptMasterKey = make([]byte, receipt.KeySize)
	rand.Read(a.ReceiptMasterKey)
}

// RetireReceiptKeys ends a rotation if renewedNames is empty, which means every node, or has a control node.
func (a *Authority) RetireReceiptKeys(renewedNames []string) {
	isControl := func(name string) bool {
		identity, _ := a.FindIdentity(name)
		return identity.Role == RoleControl
	}
	if len(renewedNames) == 0 || slices.ContainsFunc(renewedNames, isControl) {
		a.PreviousMasterKeys = nil
	}
}

// ClusterID returns the id of the authority's cluster.
func (a *Authority) ClusterID() ClusterID { return a.clusterID }

// maxNodeCount bounds the map, in which a removed node keeps the record that revokes its credentials.
const maxNodeCount = 1 << 16

// Issue creates the credentials of a new node, with the next node id.
func (a *Authority) Issue(name string, role Role, domain string) (*Node, error) {
	switch {
	case !getNamePattern().MatchString(name):
		return nil, fmt.Errorf("name %q does not match %s", name, getNamePattern())
	case !getNamePattern().MatchString(domain):
		return nil, fmt.Errorf("domain %q does not match %s", domain, getNamePattern())
	case role != RoleControl && role != RoleStorage && role != RoleGateway:
		return nil, fmt.Errorf("role is %q; expected control, storage or gateway", role)
	case len(a.Nodes) >= maxNodeCount:
		return nil, fmt.Errorf("the cluster has issued credentials to %d nodes, including removed ones; the limit is %d", len(a.Nodes), maxNodeCount)
	case a.findNode(name) >= 0:
		return nil, fmt.Errorf("name %q was issued before; renew its credentials or choose another name", name)
	}
	a.Nodes = append(a.Nodes, Identity{NodeID: uint32(len(a.Nodes) + 1), Name: name, Role: role, Domain: domain})
	return a.Renew(name)
}

func (a *Authority) findNode(name string) int {
	return slices.IndexFunc(a.Nodes, func(node Identity) bool { return node.Name == name })
}

// FindIdentity returns the identity that was issued with name.
func (a *Authority) FindIdentity(name string) (identity Identity, isIssued bool) {
	index := a.findNode(name)
	if index < 0 {
		return Identity{}, false
	}
	identity = a.Nodes[index]
	identity.ClusterID = a.clusterID
	return identity, true
}

// advanceCertificateStart returns a start after that of the node's last certificate, so that the new one revokes it even
// if the clock has gone back. It ignores a start in the future, with which the new certificate would not be valid.
func (a *Authority) advanceCertificateStart(name string, now time.Time) time.Time {
	start := now.Add(-clockAllowance).Unix()
	if last := a.CertificateStarts[name]; last < now.Unix() {
		start = max(start, last+1)
	}
	if a.CertificateStarts == nil {
		a.CertificateStarts = map[string]int64{}
	}
	a.CertificateStarts[name] = start
	return time.Unix(start, 0)
}

// Renew creates a new key and certificate for a node that was issued before. Its identity is unchanged.
func (a *Authority) Renew(name string) (*Node, error) {
	identity, isIssued := a.FindIdentity(name)
	if !isIssued {
		return nil, fmt.Errorf("name %q was never issued", name)
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: identity.toSubject(), DNSNames: []string{serverName},
		NotBefore: a.advanceCertificateStart(name, time.Now()), NotAfter: time.Now().Add(nodeLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a.parsed, publicKey, a.PrivateKey)
	if err != nil {
		return nil, err
	}
	node := &Node{
		versionedFile: a.versionedFile, AuthorityCertificate: a.Certificate, OtherAuthorityCertificate: a.getOtherCertificate(),
		Certificate: certificate, PrivateKey: privateKey, ControlAddresses: a.ControlAddresses,
	}
	switch identity.Role {
	case RoleControl:
		node.ReceiptKey = a.ReceiptMasterKey
		if keys := a.PreviousMasterKeys; len(keys) > 0 {
			node.PreviousReceiptKey, node.IntermediateReceiptKeys = keys[0], keys[1:]
		}
	case RoleStorage:
		node.ReceiptKey = receipt.DeriveNodeKey(a.ReceiptMasterKey, identity.NodeID)
	case RoleGateway:
	}
	return node, node.parseCertificates()
}
