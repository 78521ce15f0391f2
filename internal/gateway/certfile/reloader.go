// Package certfile keeps an HTTPS certificate equal to its files.
package certfile

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	reloadInterval = 2 * time.Second
	problemCode    = "https_certificate"
)

// Reloader has the last valid pair of certificate and key that its files held.
type Reloader struct {
	base                     *node.Base
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
}

// Start loads the files, and reloads them until base is closed.
func Start(base *node.Base, certificatePath, keyPath string) (*Reloader, error) {
	r := &Reloader{base: base, certificatePath: certificatePath, keyPath: keyPath}
	if err := r.loadFiles(); err != nil {
		return nil, err
	}
	base.Registry.MustRegister(node.NewExpiryGauge("https", func() time.Time { return r.current.Load().Leaf.NotAfter }))
	base.Go(r.reloadContinually)
	return r, nil
}

// GetCertificate implements tls.Config.GetCertificate.
func (r *Reloader) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return r.current.Load(), nil
}

func (r *Reloader) loadFiles() error {
	loaded, err := loadKeyPair(r.certificatePath, r.keyPath)
	if current := r.current.Load(); err == nil && current != nil {
		err = checkReplacement(current.Leaf, loaded.Leaf, time.Now())
	}
	if err != nil {
		return fmt.Errorf("load TLS certificate %q and key %q: %w", r.certificatePath, r.keyPath, err)
	}
	if previous := r.current.Swap(loaded); previous == nil || !slices.EqualFunc(previous.Certificate, loaded.Certificate, bytes.Equal) {
		r.base.Logger.Info("loaded the HTTPS certificate", "path", r.certificatePath, "expires_at", loaded.Leaf.NotAfter)
	}
	return nil
}

func (r *Reloader) reloadContinually(ctx context.Context) {
	for failureCount := 0; pace.Sleep(ctx, reloadInterval); {
		err := r.loadFiles()
		if err == nil {
			failureCount = 0
			r.base.Router.Problems.Clear(problemCode)
			continue
		}
		// One failure is normal while the two files are being replaced.
		if failureCount++; failureCount == 2 {
			message := fmt.Sprintf("%v; the previous certificate stays in use until the files are corrected", err)
			r.base.Logger.Error(message)
			r.base.Router.Problems.Report(problemCode, message)
		}
	}
}
