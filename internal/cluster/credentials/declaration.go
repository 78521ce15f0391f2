package credentials

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"
	"strings"
)

// The context keeps these signatures distinct from those of certificates.
var declarationOptions = &ed25519.Options{Context: "certkv declare-lost"}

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
	return slices.ContainsFunc(n.authorities, func(authority *x509.Certificate) bool {
		key, ok := authority.PublicKey.(ed25519.PublicKey)
		return ok && ed25519.VerifyWithOptions(key, encodeDeclaration(adminToken, nodeNames), signature, declarationOptions) == nil
	})
}
