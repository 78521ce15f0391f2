// Package receipt signs and checks a storage node's statement that it holds a durable copy of a body.
package receipt

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	// KeySize is the length of the master key and of each node's key.
	KeySize = 32
	// SignatureSize is the length of a signature: a truncated HMAC-SHA256.
	SignatureSize = 16
)

// Claim is what a receipt states. The key identifies the node.
type Claim struct {
	Incarnation uint64
	StorageID   body.StorageID
	Size        uint32
	Epoch       uint64
}

// DeriveNodeKey returns the key that one storage node shares with the control nodes.
func DeriveNodeKey(masterKey []byte, nodeID uint32) []byte {
	mac := hmac.New(sha256.New, masterKey)
	mac.Write(binary.BigEndian.AppendUint32([]byte("receipt key"), nodeID))
	return mac.Sum(nil)
}

// Signer signs claims with one node's key. It is safe for concurrent use.
type Signer struct{ states sync.Pool }

type signerState struct {
	mac     hash.Hash
	scratch []byte
}

// NewSigner returns a Signer for nodeKey.
func NewSigner(nodeKey []byte) *Signer {
	return &Signer{sync.Pool{New: func() any { return &signerState{hmac.New(sha256.New, nodeKey), make([]byte, 0, 64)} }}}
}

// Sign returns the signature of claim.
func (s *Signer) Sign(claim Claim) [SignatureSize]byte {
	state := s.states.Get().(*signerState)
	message := state.scratch
	message = append(message, claim.StorageID[:]...)
	message = binary.BigEndian.AppendUint64(message, claim.Incarnation)
	message = binary.BigEndian.AppendUint64(message, claim.Epoch)
	message = binary.BigEndian.AppendUint32(message, claim.Size)
	state.mac.Reset()
	state.mac.Write(message)
	signature := [SignatureSize]byte(state.mac.Sum(state.scratch))
	s.states.Put(state)
	return signature
}

// Verifier checks the receipts of every storage node. It is safe for concurrent use.
type Verifier struct {
	masterKeys [][]byte
	signers    sync.Map // node id to []*Signer, one per master key
}

// NewVerifier returns a Verifier that accepts each of masterKeys, except empty ones.
func NewVerifier(masterKeys ...[]byte) *Verifier {
	return &Verifier{masterKeys: slices.DeleteFunc(slices.Clone(masterKeys), func(key []byte) bool { return len(key) == 0 })}
}

// Verify reports whether nodeID signed claim. nodeID must be in the map, which bounds the cached keys.
func (v *Verifier) Verify(nodeID uint32, claim Claim, signature []byte) bool {
	for _, signer := range v.getSigners(nodeID) {
		if expected := signer.Sign(claim); hmac.Equal(expected[:], signature) {
			return true
		}
	}
	return false
}

func (v *Verifier) getSigners(nodeID uint32) (signers []*Signer) {
	if cached, ok := v.signers.Load(nodeID); ok {
		return cached.([]*Signer)
	}
	for _, masterKey := range v.masterKeys {
		signers = append(signers, NewSigner(DeriveNodeKey(masterKey, nodeID)))
	}
	v.signers.Store(nodeID, signers)
	return signers
}

// DeriveFingerprintKey returns the key that a new index group logs. Storage nodes hash each body once for each distinct
// key, so all groups should have the same.
func (v *Verifier) DeriveFingerprintKey() []byte {
	mac := hmac.New(sha256.New, v.masterKeys[0])
	mac.Write([]byte("fingerprint key"))
	return mac.Sum(nil)[:body.FingerprintKeySize]
}
