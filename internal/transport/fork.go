package transport

import (
	"crypto/rand"
	"errors"
	"strings"
)

// Fork returns a transport for another tenant. It shares everything but the write deadline, the affinity and the retry budget, which are per tenant.
func (t *Transport) Fork() *Transport {
	fork := &Transport{gateways: t.gateways, authorization: t.authorization, shareName: rand.Text()}
	fork.nextIndex.Store(t.nextIndex.Add(1))
	return fork
}

// ForkWithToken is Fork for a tenant with a token of its own.
func (t *Transport) ForkWithToken(token string) (*Transport, error) {
	if token == "" {
		return nil, errors.New("token is empty")
	} else if strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return nil, errors.New("token contains a space or a character that is not printable ASCII")
	}
	fork := t.Fork()
	fork.authorization, fork.shareName = "Bearer "+token, token
	return fork, nil
}
