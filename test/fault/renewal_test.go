package fault

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/test/testcluster"
)

// renewUntilCanceled fails if a renewal is lost, takes effect twice, or changes more than the expiry.
func renewUntilCanceled(ctx context.Context, t *testing.T, tenant *client.Client, key string, ttl time.Duration) {
	entry, err := tenant.Put(t.Context(), key, []byte(key), &client.PutOptions{TTL: ttl, ContentType: "text/plain", Metadata: []byte("[1]")})
	if !assert.NoError(t, err) {
		return
	}
	for version := entry.Version; ctx.Err() == nil; {
		renewed, err := tenant.RenewExpiry(t.Context(), key, client.RenewOptions{TTL: ttl, IfVersion: &version})
		if !assert.NoError(t, err, "key=%s", key) {
			return
		}
		item, err := tenant.Get(t.Context(), key, nil)
		if !assert.NoError(t, err, "key=%s", key) || !assert.Equal(t,
			[]any{renewed.Version, renewed.ExpiresAt, key, "text/plain", "[1]"},
			[]any{item.Version, item.ExpiresAt, string(item.Value), item.ContentType, string(item.Metadata)}) {
			return
		}
		version = renewed.Version
	}
}

func TestRenewalsOutlastFailovers(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		const ttl, expiryTolerance = 15 * time.Second, 2 * time.Second
		s.startLoad()
		tenant := s.newTenantClient(s.createWriterTenant(), s.Admin.Endpoints...)
		ctx, cancel := context.WithCancel(t.Context())
		var holders sync.WaitGroup
		defer holders.Wait()
		defer cancel()
		for index := range 8 {
			holders.Go(func() { renewUntilCanceled(ctx, t, tenant, fmt.Sprint(index), ttl) })
		}
		// One of the index groups, which follow the root group, has the tenant.
		for round := range 2 * (len(s.GetStatus().Groups) - 1) {
			time.Sleep(faultDuration)
			inject, leader := []injector{killNodes, pauseNodes}[round%2], s.WaitUntilHealthy().Groups[1+round/2].Leader
			_, err := tenant.Put(t.Context(), "extended", nil, &client.PutOptions{TTL: 3 * time.Second})
			require.NoError(t, err)
			_, err = tenant.Put(t.Context(), "shortened", nil, nil)
			require.NoError(t, err)
			_, err = tenant.RenewExpiry(t.Context(), "extended", client.RenewOptions{TTL: time.Hour})
			require.NoError(t, err)
			shortened, err := tenant.RenewExpiry(t.Context(), "shortened", client.RenewOptions{TTL: 3 * time.Second})
			require.NoError(t, err)

			undo := inject(s, leader)
			s.waitForService()
			time.Sleep(time.Until(time.Unix(shortened.ExpiresAt, 0).Add(expiryTolerance)))
			s.requireValue(tenant, "extended", "")
			_, err = tenant.RenewExpiry(t.Context(), "shortened", client.RenewOptions{TTL: time.Hour})
			require.ErrorIs(t, err, client.ErrNotFound)
			undo()
			s.waitForRecovery()
		}
	})
}
