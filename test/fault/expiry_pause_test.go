package fault

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/test/testcluster"
)

// checkExpiryTimes puts new keys until ctx ends, and fails if a TTL starts outside the time of its put.
func checkExpiryTimes(ctx context.Context, t *testing.T, tenant *client.Client, keyPrefix string) {
	const ttl, tolerance = time.Hour, 2 * time.Second
	for index := 0; ctx.Err() == nil; index++ {
		sentAt := time.Now()
		entry, err := tenant.Put(t.Context(), fmt.Sprint(keyPrefix, index), nil, &client.PutOptions{TTL: ttl})
		if !assert.NoError(t, err) ||
			!assert.WithinRange(t, time.Unix(entry.ExpiresAt, 0).Add(-ttl), sentAt.Add(-tolerance), time.Now().Add(tolerance)) {
			return
		}
	}
}

func TestPausesAndStallsOfAllNodesKeepGroupTime(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		controlNodes := s.ListNodes(testcluster.Control)
		s.MoveToLoopVolumes(controlNodes...)
		s.waitForRecovery()
		tenant := s.newTenantClient(s.createWriterTenant(), s.Admin.Endpoints...)
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for index := range 32 {
			writers.Go(func() { checkExpiryTimes(ctx, t, tenant, fmt.Sprint(index, "/")) })
		}
		// A step of the clocks by shortDuration would count at once, and one by longDuration after a delay.
		const shortDuration, longDuration = 4 * time.Second, 12 * time.Second
		pauseFor := func(duration time.Duration, names []string) {
			s.PauseNodes(names...)
			time.Sleep(duration)
			s.ResumeNodes(names...)
			s.waitForRecovery()
		}
		pauseFor(longDuration, s.ListNodes())
		s.startLoad() // A gateway that is paused for longDuration cannot keep the reply limit.
		pauseFor(shortDuration, s.ListNodes())
		for _, duration := range []time.Duration{shortDuration, longDuration} {
			pauseFor(duration, controlNodes)
			var resumptions []func()
			for _, name := range controlNodes {
				resumptions = append(resumptions, s.StallDisk(name))
			}
			time.Sleep(duration)
			for _, resume := range resumptions {
				resume()
			}
			s.waitForRecovery()
		}
	})
}
