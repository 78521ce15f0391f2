package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

const (
	purgedKeyCount = 100
	purgeInterval  = 4 * time.Second
)

// purger fills, deletes and purges tenants. Faults can fail any call before the purge, which ends that tenant's round.
type purger struct {
	*scenario
	client             *admin.Client
	groupIDs           []uint32
	storageDirectories []string
}

// startPurges purges tenants while their ranges move, until stopBackground. Each has a history, and shares a body with a
// recorded key. Their waits keep a reconciliation running.
func (s *scenario) startPurges() {
	adminClient, err := admin.New(client.Config{Endpoints: s.Admin.Endpoints, Token: s.Admin.Token})
	require.NoError(s.t, err)
	p := &purger{scenario: s, client: adminClient, groupIDs: s.listIndexGroupIDs()}
	for _, name := range s.ListNodes(testcluster.Storage) {
		p.storageDirectories = append(p.storageDirectories, s.GetNode(name).DataDirectory)
	}
	s.background.Go(func() {
		defer adminClient.Close()
		// A purge awaits a reconciliation, which each fault can delay, so the timeout starts after the last one.
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		var rounds sync.WaitGroup
		var purgeCount atomic.Int64
		for round := 0; s.backgroundContext.Err() == nil; round++ {
			rounds.Go(func() {
				if err := p.purgeNewTenant(ctx, fmt.Sprint("purged-", round)); err == nil {
					purgeCount.Add(1)
				} else {
					s.t.Logf("round %d of the purges failed: %v", round, err)
				}
			})
			time.Sleep(purgeInterval)
		}
		defer time.AfterFunc(testcluster.RecoveryTimeout, cancel).Stop()
		rounds.Wait()
		if s.t.Logf("%d purges were checked", purgeCount.Load()); purgeCount.Load() == 0 {
			s.t.Error("no purge completed")
		}
	})
}

func (p *purger) purgeNewTenant(ctx context.Context, name string) error {
	created, err := p.client.CreateConfiguredTenant(ctx, admin.CreateTenantRequest{Name: name, History: admin.Duration(time.Hour)})
	if err != nil {
		return err
	}
	tenant, err := client.New(client.Config{Endpoints: p.Admin.Endpoints, Token: created.Token})
	if err != nil {
		return err
	}
	defer tenant.Close()
	ownValues, err := p.fillTenant(ctx, tenant, name)
	if err != nil {
		return err
	}
	var moves sync.WaitGroup
	defer moves.Wait()
	for _, bounds := range [][2]string{{"", "5"}, {"5", ""}} {
		request := admin.MoveRangeRequest{Tenant: name, Start: bounds[0], End: bounds[1], GroupID: p.groupIDs[rand.IntN(len(p.groupIDs))]}
		moves.Go(func() { _ = p.client.MoveRange(ctx, request) }) // The deletion may precede it.
	}
	time.Sleep(rand.N(500 * time.Millisecond))
	deleted, err := p.client.DeleteTenant(ctx, name)
	if err != nil {
		return err
	}
	revokedAt := time.Now().Add(history.RevocationDelay)
	if _, err := p.client.PurgeTenant(ctx, deleted.ID); err != nil {
		return err
	}
	for err := p.client.WaitUntilPurged(ctx, deleted.ID); err != nil; err = p.client.WaitUntilPurged(ctx, deleted.ID) {
		if ctx.Err() != nil {
			p.t.Errorf("the purge of %s has not ended %s after the faults: %v", name, testcluster.RecoveryTimeout, err)
			return err
		}
		time.Sleep(time.Second)
	}
	p.checkBodiesAreCollected(name, ownValues)
	if _, err := p.client.RestoreTenant(ctx, deleted.ID); err == nil {
		p.t.Errorf("the purged tenant %s was restored", name)
	}
	time.Sleep(time.Until(revokedAt))
	if _, err := tenant.Get(ctx, "large", nil); err == nil || errors.Is(err, client.ErrNotFound) {
		p.t.Errorf("the token of the purged tenant %s was accepted: error is %v", name, err)
	}
	return nil
}

// fillTenant returns the values that have files of their own: a current one, and one that only the history has.
func (p *purger) fillTenant(ctx context.Context, tenant *client.Client, name string) (ownValues [][]byte, err error) {
	sharedValue := history.MakeValue(rand.Uint64(), 0, 20<<10)
	p.sendRequest("", history.KindPut, p.recorder.GetTenants()[0], "shared/"+name, sharedValue)
	var puts errgroup.Group
	for index := range purgedKeyCount {
		puts.Go(func() error {
			_, err := tenant.Put(ctx, fmt.Sprint(index), sharedValue, nil)
			return err
		})
	}
	err = puts.Wait()
	for ; err == nil && len(ownValues) < 2; _, err = tenant.Put(ctx, "large", ownValues[len(ownValues)-1], nil) {
		ownValues = append(ownValues, history.MakeValue(rand.Uint64(), 0, 1<<20+1))
	}
	if err == nil && len(p.listBodyFiles(ownValues[1])) < 2 {
		p.t.Errorf("an acknowledged value of %s has the files %v, expected at least 2", name, p.listBodyFiles(ownValues[1]))
	}
	return ownValues, err
}

func (p *purger) checkBodiesAreCollected(name string, values [][]byte) {
	for index, value := range values {
		if paths := p.listBodyFiles(value); len(paths) > 0 {
			p.t.Errorf("at %s the purge of %s has ended, but its value %d has the files %v", p.recorder.GetTime(), name, index, paths)
		}
	}
}

func (p *purger) listBodyFiles(value []byte) (paths []string) {
	for _, directory := range p.storageDirectories {
		paths = append(paths, findBodyFiles(directory, value)...)
	}
	return paths
}

func findBodyFiles(dataDirectory string, value []byte) []string {
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, fmt.Sprintf("*-%s-*.body", body.Sum(value)))) // The pattern is valid.
	return paths
}

// startTokenChecks follows new, expiring and revoked tokens of every tenant until stopBackground.
func (s *scenario) startTokenChecks() {
	for _, tenant := range s.recorder.GetTenants() {
		s.background.Go(func() {
			if s.recorder.FollowTokens(s.backgroundContext, tenant) == 0 {
				s.t.Errorf("no revocation of tenant %s was acknowledged", tenant)
			}
		})
	}
}

func TestPurgesAndRevocationsSurviveMovesAndFailovers(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		s.startCollection()
		s.startRangeMoves()
		s.startPurges()
		s.startTokenChecks()
		for _, inject := range []injector{killNodes, pauseNodes} {
			for _, kind := range []string{admin.GroupRoot, admin.GroupIndex} {
				time.Sleep(faultDuration)
				undo := inject(s, s.FindBusiestGroup(kind).Leader)
				time.Sleep(faultDuration)
				undo()
				s.waitForRecovery()
			}
		}
		s.requireFullRepair()
	})
}
