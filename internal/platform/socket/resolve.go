package socket

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// lookupTimeout lets the system's resolver pass over several silent name servers, which takes 5 s each.
const lookupTimeout = time.Minute

var systemResolver = &resolver{lookupHost: net.DefaultResolver.LookupHost}

// resolver lets a lookup outlast the dial that started it, so that a later dial has its result.
type resolver struct {
	lookupHost  func(ctx context.Context, host string) ([]string, error)
	lookups     singleflight.Group
	lastResults sync.Map // from host to []string
}

// resolveHost returns the last known addresses if no lookup succeeds within timeout. The caller authenticates the peer.
func (r *resolver) resolveHost(host string, timeout time.Duration) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	lookup := r.lookups.DoChan(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addresses, err := r.lookupHost(ctx, host)
		if err == nil {
			r.lastResults.Store(host, addresses)
		}
		return nil, err
	})
	var err error
	select {
	case result := <-lookup:
		err = result.Err
	case <-time.After(timeout):
		err = fmt.Errorf("lookup %s: %w", host, os.ErrDeadlineExceeded)
	}
	if addresses, isKnown := r.lastResults.Load(host); isKnown {
		return addresses.([]string), nil
	}
	return nil, err
}
