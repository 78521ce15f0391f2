// Package credentials issues and loads the certificates and keys with which nodes authenticate each other.
package credentials

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"strconv"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleControl Role = "control"
	RoleStorage Role = "storage"
	RoleGateway Role = "gateway"
)

// ClusterID is chosen at random when a cluster is initialized.
type ClusterID [16]byte

// String returns the id in hexadecimal.
func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// Identity is what a node's certificate states.
type Identity struct {
	ClusterID ClusterID `json:"-"`
	NodeID    uint32    `json:"node_id"` // from 1, never reused
	Name      string    `json:"name"`
	Role      Role      `json:"role"`
	Domain    string    `json:"domain"`
	// CertificateStart is the certificate's NotBefore in Unix seconds, which orders a node's certificates.
	CertificateStart int64 `json:"-"`
}

func (i Identity) toSubject() pkix.Name {
	return pkix.Name{
		Organization:       []string{i.ClusterID.String()},
		OrganizationalUnit: []string{string(i.Role)},
		Locality:           []string{i.Domain},
		CommonName:         i.Name,
		SerialNumber:       strconv.FormatUint(uint64(i.NodeID), 10),
	}
}

// ParseIdentity reads the identity from a verified node certificate.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	clusterID, clusterErr := parseClusterID(subject)
	nodeID, nodeErr := strconv.ParseUint(subject.SerialNumber, 10, 32)
	if clusterErr != nil || nodeErr != nil || len(subject.OrganizationalUnit) != 1 || len(subject.Locality) != 1 {
		return Identity{}, fmt.Errorf("certificate subject %q is not a node identity", subject)
	}
	return Identity{clusterID, uint32(nodeID), subject.CommonName, Role(subject.OrganizationalUnit[0]), subject.Locality[0], certificate.NotBefore.Unix()}, nil
}

func parseClusterID(subject pkix.Name) (ClusterID, error) {
	if len(subject.Organization) == 1 {
		if raw, err := hex.DecodeString(subject.Organization[0]); err == nil && len(raw) == len(ClusterID{}) {
			return ClusterID(raw), nil
		}
	}
	return ClusterID{}, fmt.Errorf("certificate subject %q has no cluster id", subject)
}
