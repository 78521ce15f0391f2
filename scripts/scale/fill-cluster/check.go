package main

import (
	"context"
	"fmt"
	"log"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
)

// checkCluster requires that no key was written since the fill. Every storage node reconciles after its start, so a
// healthy cluster with the planned number of copies has a reference for each body, and a body for each reference.
func checkCluster(ctx context.Context, planDirectory string) error {
	p, err := loadPlan(planDirectory)
	if err != nil {
		return err
	}
	operator, err := connectAdmin()
	if err != nil {
		return err
	}
	defer operator.Close()
	status, err := operator.WaitUntilHealthy(ctx, healthTimeout)
	if err != nil {
		return err
	}
	var keyCount, copyCount uint64
	for _, group := range status.Groups {
		keyCount += group.KeyCount
	}
	for _, node := range status.Nodes {
		copyCount += node.BodyCount
	}
	expectedCopyCount := uint64(p.keyCount * body.Replication.MemberCount)
	if keyCount != uint64(p.keyCount) || copyCount != expectedCopyCount || status.MissingBodyCount != 0 {
		return fmt.Errorf("the status has key_count=%d copy_count=%d missing_body_count=%d, expected %d, %d and 0",
			keyCount, copyCount, status.MissingBodyCount, p.keyCount, expectedCopyCount)
	}
	if err := p.checkUsage(ctx, operator); err != nil {
		return err
	}
	log.Printf("healthy, with key_count=%d copy_count=%d and the usage of %d tenants", keyCount, copyCount, len(p.tenants))
	return nil
}

func (p *plan) checkUsage(ctx context.Context, operator *admin.Client) error {
	listed, err := operator.ListUsage(ctx)
	if err != nil {
		return err
	}
	usages := map[string]*admin.Usage{}
	for _, tenant := range listed.Tenants {
		usages[tenant.ID] = tenant.Storage
	}
	for _, tenant := range p.tenants {
		keyCount := uint64(p.keys.CountKeys(tenant.tenantNumber))
		expected := admin.Usage{KeyCount: keyCount, ValueBytes: keyCount * uint64(len(p.appendValue(nil, tenant.firstKeyNumber)))}
		if actual := usages[fmt.Sprintf("%016x", tenant.id)]; actual == nil || actual.KeyCount != expected.KeyCount || actual.ValueBytes != expected.ValueBytes {
			return fmt.Errorf("tenant_id=%016x has usage=%+v, expected %+v", tenant.id, actual, expected)
		}
	}
	return nil
}
