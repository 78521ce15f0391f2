package history

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const backupInterval = 20 * time.Second

// BackupTool backs up and restores the recorder's cluster. Its methods retry until ctx ends.
type BackupTool interface {
	CreateBackup(ctx context.Context) (backupID string, err error)
	RestoreTenant(ctx context.Context, backupID, tenant, newTenant string) error
}

// RecordBackups makes backups until ctx ends, and restores one tenant of each under a new name. A backup saves each key as of
// some instant of its run, so every restored or absent key is recorded as a get that lasted for that run.
// A backup or restore that is unfinished recoveryTimeout after the end of ctx is recorded as an unanswered final read.
func (r *Recorder) RecordBackups(ctx context.Context, tool BackupTool, recoveryTimeout time.Duration) {
	retryContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(recoveryTimeout, cancel) })
	for i := 0; sleep(ctx, backupInterval); i++ {
		tenant := r.tenants[i%len(r.tenants)]
		if err := r.recordBackup(retryContext, tool, tenant, fmt.Sprintf("restored-%d-%s", i, tenant)); err != nil {
			failure := Attempt{Reply: Reply{Outcome: OutcomeUnknown, Error: "backup and restore: " + err.Error()}}
			r.addOperation(&Operation{Request{Kind: KindList, Tenant: tenant, IsFinal: true}, []Attempt{failure}})
		}
	}
}

func (r *Recorder) recordBackup(ctx context.Context, tool BackupTool, tenant, newTenant string) error {
	start := r.GetTime()
	backupID, err := tool.CreateBackup(ctx)
	if err != nil {
		return err
	}
	end := r.GetTime()
	if err := tool.RestoreTenant(ctx, backupID, tenant, newTenant); err != nil {
		return err
	}
	replies, err := r.readTenant(ctx, newTenant)
	if err != nil {
		return err
	}
	readEnd := r.GetTime()
	_ = r.admin.Call(ctx, http.MethodDelete, "/v1/admin/tenants/"+newTenant, nil, nil) // A tenant that remains only enlarges later backups.
	// A write joins the history only when its last attempt has ended.
	sleep(ctx, end+retryWindow+requestTimeout-readEnd)
	for key, earliestExpiry := range r.GetHistory().findEarliestExpiries(tenant, end) {
		if _, isRead := replies[key]; !isRead {
			replies[key] = Reply{Outcome: OutcomeNotFound}
		}
		// A saved value may have expired since, although the original key was never absent.
		if replies[key].Outcome == OutcomeNotFound && earliestExpiry <= readEnd+time.Second {
			delete(replies, key)
		}
	}
	for key, reply := range replies {
		reply.Version = 0
		r.addOperation(&Operation{Request{Kind: KindGet, Tenant: tenant, Key: key, BackupID: backupID}, []Attempt{{Call: start, Return: end, Reply: reply}}})
	}
	r.AddEvent(fmt.Sprintf("read %d keys of %s from backup %s, which took %s", len(replies), tenant, backupID, (end - start).Round(time.Second)))
	return nil
}

// findEarliestExpiries returns, for each key of tenant with a write that began by end, the first time at which one was due to expire.
func (h *History) findEarliestExpiries(tenant string, end time.Duration) map[string]time.Duration {
	expiries := map[string]time.Duration{}
	for _, write := range h.Operations {
		if !write.isWrite() || write.Tenant != tenant || write.Attempts[0].Call > end {
			continue
		}
		if _, isKnown := expiries[write.Key]; !isKnown {
			expiries[write.Key] = never
		}
		if write.TTLSeconds != 0 {
			expiries[write.Key] = min(expiries[write.Key], computeExpiryWindow(0, write).earliest)
		}
	}
	return expiries
}

// readTenant lists tenant and returns the reply to a get of each key. Its requests stay out of the history.
func (r *Recorder) readTenant(ctx context.Context, tenant string) (map[string]Reply, error) {
	var created struct {
		Token string `json:"token"`
	}
	for created.Token == "" {
		err := r.admin.Call(ctx, http.MethodPost, "/v1/admin/tenants/"+tenant+"/tokens", struct{}{}, &created)
		if err != nil && !sleep(ctx, time.Second) {
			return nil, fmt.Errorf("create a token of tenant %s: %w", tenant, err)
		}
	}
	reader := &Recorder{driver: r.driver, admin: r.admin, start: r.start, endpoints: r.admin.Endpoints, tokens: map[string]string{tenant: created.Token}, entries: entryTable{}}
	if !reader.scanKeys(ctx, Request{Tenant: tenant, Limit: maxPageSize}) {
		return nil, fmt.Errorf("the scan of tenant %s did not finish", tenant)
	}
	var group errgroup.Group
	group.SetLimit(finalReadConcurrency)
	for _, page := range reader.GetHistory().Operations {
		for _, entry := range page.GetResult().Entries {
			group.Go(func() error {
				get := reader.sendRepeatedly(ctx, Request{Kind: KindGet, Tenant: tenant, Key: entry.Key}, nil, isDefiniteReply)
				if !get.GetResult().Outcome.isDefinite() {
					return fmt.Errorf("no answer: %s", get)
				}
				return nil
			})
		}
	}
	err := group.Wait()
	replies := map[string]Reply{}
	for _, operation := range reader.GetHistory().Operations {
		if operation.Kind == KindGet {
			replies[operation.Key] = operation.GetResult().Reply
		}
	}
	return replies, err
}
