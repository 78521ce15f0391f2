package credentials

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
)

// The contexts keep these signatures distinct from each other, and from those of certificates.
var (
	declarationOptions = &ed25519.Options{Context: "certkv declare-lost"}
	requestOptions     = &ed25519.Options{Context: "certkv admin request"}
)

// encodeDeclaration includes the token, so that a logged signature is of no use with another one.
func encodeDeclaration(adminToken string, nodeNames []string) []byte {
	return []byte(adminToken + "\n" + strings.Join(nodeNames, "\n"))
}

// SignLossDeclaration permits the holder of adminToken to declare nodeNames lost without a quorum of the root group.
func (a *Authority) SignLossDeclaration(adminToken string, nodeNames []string) ([]byte, error) {
	return a.PrivateKey.Sign(nil, encodeDeclaration(adminToken, nodeNames), declarationOptions)
}

// VerifyLossDeclaration reports whether signature is from SignLossDeclaration of an authority that the node trusts.
func (n *Node) VerifyLossDeclaration(adminToken string, nodeNames []string, signature []byte) bool {
	return n.verifySignature(encodeDeclaration(adminToken, nodeNames), signature, declarationOptions)
}

// AdminRequest is the signed part of a request of the admin API.
type AdminRequest struct {
	Token, Method, Path string
	Body                []byte
}

func (r AdminRequest) encode() []byte {
	return fmt.Appendf(nil, "%q %q %q %s", r.Token, r.Method, r.Path, r.Body)
}

// SignAdminRequest permits request while the root group cannot revoke its token.
func (a *Authority) SignAdminRequest(request AdminRequest) ([]byte, error) {
	return a.PrivateKey.Sign(nil, request.encode(), requestOptions)
}

// VerifyAdminRequest reports whether signature is from SignAdminRequest of an authority that the node trusts.
func (n *Node) VerifyAdminRequest(request AdminRequest, signature []byte) bool {
	return n.verifySignature(request.encode(), signature, requestOptions)
}

func (n *Node) verifySignature(message, signature []byte, options *ed25519.Options) bool {
	return slices.ContainsFunc(n.authorities, func(authority *x509.Certificate) bool {
		key, ok := authority.PublicKey.(ed25519.PublicKey)
		return ok && ed25519.VerifyWithOptions(key, message, signature, options) == nil
	})
}
