package credentials

import (
	"errors"
	"fmt"
)

// RotationStep is a step in the replacement of an authority's key. Every node must run with the credentials
// of one step before the next, so that each node accepts the others' certificates throughout.
type RotationStep string

// The steps, in order.
const (
	// RotationPrepare creates the new key, and has nodes trust it too.
	RotationPrepare RotationStep = "prepare"
	// RotationSwitch signs with the new key.
	RotationSwitch RotationStep = "switch"
	// RotationFinish ends the trust in the previous key.
	RotationFinish RotationStep = "finish"
)

// Rotate performs step. Repeating the last step changes nothing, so an interrupted renewal can run again.
func (a *Authority) Rotate(step RotationStep) (err error) {
	switch step {
	case RotationPrepare:
		if a.PreviousCertificate != nil {
			return errors.New("a rotation has completed step switch; expected step finish")
		}
		if a.Next == nil {
			a.Next, err = newSigningKey(a.clusterID, authorityLifetime)
		}
		return err
	case RotationSwitch:
		if a.Next != nil {
			a.PreviousCertificate, a.SigningKey, a.Next = a.Certificate, *a.Next, nil
		}
		if a.PreviousCertificate == nil {
			return errors.New("no rotation is in progress; expected step prepare")
		}
		return a.parseCertificate()
	case RotationFinish:
		if a.Next != nil {
			return errors.New("a rotation has completed step prepare; expected step switch")
		}
		a.PreviousCertificate = nil
		return nil
	}
	return fmt.Errorf("step is %q; expected prepare, switch or finish", step)
}

// getOtherCertificate returns the certificate that nodes trust beside the signing one, or nil outside a rotation.
func (a *Authority) getOtherCertificate() []byte {
	if a.Next != nil {
		return a.Next.Certificate
	}
	return a.PreviousCertificate
}
