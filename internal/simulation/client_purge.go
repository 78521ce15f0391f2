package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
)

const (
	keysPerPurgedTenant = 3
	purgeRetryInterval  = 200 * time.Millisecond
)

var purgeTenantMethod = newIndexMethod((*index.Service).PurgeTenant)

// runPurgeClient fills and purges one tenant after another, until the load first ends. Their ids lie between those of the
// other tenants, so range moves carry their heads, histories and tombstones.
func (c *clientProcess) runPurgeClient() {
	for serial := uint64(1); c.history.isLoadEnabled; serial++ {
		precedingID, _ := wire.SplitIndexKey(c.history.keys[c.random.IntN(tenantCount-1)*keysPerTenant])
		tenantID := wire.MakeTenantID(precedingID+wire.MaxTenantSerial+1, serial)
		if settings := c.keyHistories.settings; settings != nil {
			settings.DirectoryVersion++
			settings.Settings = append(settings.Settings, &wire.HistorySetting{TenantId: tenantID, PeriodSeconds: longPeriodSeconds})
		}
		var keys [][]byte
		for keyIndex := range keysPerPurgedTenant {
			keys = append(keys, wire.AppendIndexKey(nil, tenantID, fmt.Append(nil, "purged/", keyIndex)))
		}
		c.history.purgedKeys = append(c.history.purgedKeys, keys...)
		for range 2 * keysPerPurgedTenant {
			if c.sleepFor(c.drawDuration(maxThinkTime)); c.history.isLoadEnabled {
				c.putPooledValue(pickElement(c.world, keys))
			}
		}
		if c.history.isLoadEnabled {
			c.startCoroutine(func() { c.putPooledValue(pickElement(c.world, keys)) }) // It races with the tombstone.
		}
		for _, key := range keys {
			c.startOperation(kindDelete, key) // The sweeps remove it at an unknown time.
		}
		c.purgeTenant(tenantID)
		if c.history.isLoadEnabled {
			c.checkPurgedTenantRefusesPut(pickElement(c.world, c.history.purgedKeys))
		}
	}
}

// putPooledValue shares bodies with the other tenants, whose copies the purge must leave.
func (c *clientProcess) putPooledValue(key []byte) *operation {
	put := c.startPut(key, pickElement(c.world, c.history.values))
	c.executeWrite(put, nil)
	return put
}

// purgeTenant takes the place of the root leader's loop. It returns once every index group has the tombstone.
func (c *clientProcess) purgeTenant(tenantID uint64) {
	hasTombstone := map[uint32]bool{}
	for ; ; c.sleepFor(purgeRetryInterval) {
		groupIDs := slices.DeleteFunc(slices.Clone(c.oracle.root.Map.ListIndexGroups()), func(groupID uint32) bool { return hasTombstone[groupID] })
		if len(groupIDs) == 0 {
			c.recordEvent("tenant purged", "tenant_id", tenantID)
			return
		}
		groupID := pickElement(c.world, groupIDs)
		if rootLeader, leader := c.findLeader(clustermap.RootGroupID), c.findLeader(groupID); rootLeader != nil && leader != nil {
			request := &wire.PurgeTenantRequest{GroupId: groupID, TenantId: tenantID}
			purgeTenantMethod.start(rootLeader.process, leader.id, request, attemptTimeout, func(_ *wire.Empty, err error) {
				hasTombstone[groupID] = hasTombstone[groupID] || err == nil
			})
		}
	}
}

func (c *clientProcess) checkPurgedTenantRefusesPut(key []byte) {
	if put := c.putPooledValue(key); put.outcome == outcomeSucceeded {
		c.reportViolation(CompletePurge, "%s follows the purge of its tenant", put)
	}
}

// verifyPurges leaves the bodies to verifyPlacement, which finds every copy that no other key references.
func (c *clientProcess) verifyPurges() error {
	for _, key := range c.history.purgedKeys {
		if head, err := c.executeGet(key, false); head != nil {
			return fmt.Errorf("key %q of a purged tenant has the head %v", key, head)
		} else if err != nil {
			c.recordEvent("purged key was unavailable") // verifyCluster judges the availability.
		}
	}
	return nil
}
