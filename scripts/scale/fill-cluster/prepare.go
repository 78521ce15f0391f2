package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	adminConcurrency = 128
	healthTimeout    = 5 * time.Minute
)

func prepareCluster(ctx context.Context, planDirectory, workloadPath string) error {
	operator, err := connectAdmin()
	if err != nil {
		return err
	}
	defer operator.Close()
	if _, err := operator.WaitUntilHealthy(ctx, healthTimeout); err != nil {
		return err
	}
	if err := createTenants(ctx, operator, planDirectory, workloadPath); err != nil {
		return err
	}
	p, err := loadPlan(planDirectory)
	if err != nil {
		return err
	}
	if err := p.balanceRoutes(ctx, operator); err != nil {
		return err
	}
	_, err = operator.WaitUntilHealthy(ctx, healthTimeout)
	return err
}

// createTenants writes all files of the plan but the map.
func createTenants(ctx context.Context, operator *admin.Client, planDirectory, workloadPath string) error {
	workload, _, err := loadWorkload(workloadPath)
	if err == nil {
		err = os.MkdirAll(planDirectory, 0o700)
	}
	if err != nil {
		return err
	}
	// The random part lets prepare be repeated after a failure.
	namePrefix, startedAt := "fill-"+strings.ToLower(rand.Text()[:6])+"-", time.Now()
	tokens, tenantIDs := make([]string, workload.TenantCount), make([]uint64, workload.TenantCount)
	err = runParallel(workload.TenantCount, adminConcurrency, func(tenantNumber int) error {
		created, err := operator.CreateTenant(ctx, namePrefix+strconv.Itoa(tenantNumber))
		if err == nil {
			tokens[tenantNumber] = created.Token
		}
		return err
	})
	if err != nil {
		return err
	}
	log.Printf("created %d tenants in %.1f s", len(tokens), time.Since(startedAt).Seconds())
	listed, err := operator.ListUsage(ctx)
	if err != nil {
		return err
	}
	idsByName := map[string]string{}
	for _, tenant := range listed.Tenants {
		idsByName[tenant.Name] = tenant.ID
	}
	for tenantNumber := range tenantIDs {
		name := namePrefix + strconv.Itoa(tenantNumber)
		if tenantIDs[tenantNumber], err = strconv.ParseUint(idsByName[name], 16, 64); err != nil {
			return fmt.Errorf("id of tenant=%s: %w", name, err)
		}
	}
	writeJSON := func(name string, value any) error {
		content, err := json.Marshal(value)
		return errors.Join(err, os.WriteFile(filepath.Join(planDirectory, name), content, 0o600))
	}
	return errors.Join(writeJSON(workloadName, workload), writeJSON(tenantIDsName, tenantIDs),
		os.WriteFile(filepath.Join(planDirectory, tokensName), []byte(strings.Join(tokens, "\n")+"\n"), 0o600))
}

// balanceRoutes gives each index group the same number of keys while the ranges are empty. With skewed tenants, the
// cluster would otherwise move keys throughout the measurement.
func (p *plan) balanceRoutes(ctx context.Context, operator *admin.Client) error {
	listed, err := operator.ListRanges(ctx)
	if err != nil {
		return err
	}
	var routes []*wire.Route
	var groupIDs []uint32
	for _, listedRange := range listed.Ranges {
		start, err := hex.DecodeString(listedRange.Start)
		if err != nil {
			return err
		}
		routes = append(routes, &wire.Route{Start: start, GroupId: listedRange.GroupID})
		if !slices.Contains(groupIDs, listedRange.GroupID) {
			groupIDs = append(groupIDs, listedRange.GroupID)
		}
	}
	if p.keyCount < len(groupIDs) {
		return fmt.Errorf("key_count is %d, expected at least the %d index groups", p.keyCount, len(groupIDs))
	}
	balanced, startedAt := []*wire.Route{{GroupId: groupIDs[0]}}, time.Now()
	for index := 1; index < len(groupIDs); index++ {
		balanced = append(balanced, &wire.Route{Start: p.appendIndexKey(nil, index*p.keyCount/len(groupIDs)), GroupId: groupIDs[index]})
	}
	for index, target := range balanced {
		for _, sourceID := range groupIDs {
			if sourceID == target.GroupId {
				continue
			}
			for _, span := range keyspan.SelectRouted(routes, sourceID).Clip(keyspan.GetRouteSpan(balanced, index)) {
				request := admin.MoveRangeRequest{Start: hex.EncodeToString(span.Start), End: hex.EncodeToString(span.End), GroupID: target.GroupId}
				if err := operator.MoveRange(ctx, request); err != nil {
					return fmt.Errorf("move start=%s end=%s to group_id=%d: %w", request.Start, request.End, request.GroupID, err)
				}
			}
		}
	}
	log.Printf("balanced %d index groups in %.1f s", len(groupIDs), time.Since(startedAt).Seconds())
	return nil
}
