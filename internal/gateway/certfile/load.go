package certfile

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"
)

var certificateStartPattern = regexp.MustCompile(`(?m)^-----BEGIN CERTIFICATE-`)

// loadKeyPair refuses a chain with a truncated or malformed certificate, which tls.LoadX509KeyPair would skip.
func loadKeyPair(certificatePath, keyPath string) (*tls.Certificate, error) {
	chain, chainErr := os.ReadFile(certificatePath)
	key, keyErr := os.ReadFile(keyPath)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return nil, err
	}
	loaded, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	if blockCount := len(certificateStartPattern.FindAll(chain, -1)); blockCount != len(loaded.Certificate) {
		return nil, fmt.Errorf("only %d of %d certificates are complete", len(loaded.Certificate), blockCount)
	}
	return &loaded, nil
}

// checkReplacement refuses a leaf that is not valid at now, unless the current one is no better.
func checkReplacement(current, next *x509.Certificate, now time.Time) error {
	isValid := func(leaf *x509.Certificate) bool { return !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter) }
	if isValid(current) && !isValid(next) {
		return fmt.Errorf("it is valid only from %s to %s", next.NotBefore.Format(time.RFC3339), next.NotAfter.Format(time.RFC3339))
	}
	return nil
}
